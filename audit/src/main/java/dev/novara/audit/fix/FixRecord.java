package dev.novara.audit.fix;

import java.util.List;

/**
 * What one firm sent and received, in order.
 *
 * @param reports has a session-level Reject with the ClOrdID of the request that it refers to
 * @param sessionViolations describes each breach of the session protocol
 */
public record FixRecord(
    int firm,
    List<FixMessage> requests,
    List<FixMessage> reports,
    List<String> sessionViolations) {}
