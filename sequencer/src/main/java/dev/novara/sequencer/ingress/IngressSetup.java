package dev.novara.sequencer.ingress;

import dev.novara.protocol.ingress.IngressShards;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.net.Network;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * What the ingress threads of one sequencer need. The caller closes the networks.
 *
 * @param networks by shard
 * @param addresses by shard, and then by gateway
 */
public record IngressSetup(
    IngressShards shards,
    IngressTiming timing,
    List<Network> networks,
    List<List<InetSocketAddress>> addresses) {}
