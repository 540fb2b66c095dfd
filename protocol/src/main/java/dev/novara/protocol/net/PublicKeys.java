package dev.novara.protocol.net;

import dev.novara.protocol.net.Principal.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The keys of {@code public.keys}, with the changes of a member list. */
record PublicKeys(KeyFile file, MemberList members) {
  static final int KEY_BYTES = 32;
  static final String AGREEMENT = ".x25519";
  static final String SIGNING = ".ed25519";

  /** Returns each X25519 key that the principal has had, by the version that introduced it. */
  NavigableMap<Long, byte[]> listAgreementKeys(Principal principal) {
    NavigableMap<Long, byte[]> keys = new TreeMap<>();
    if (file.hasValue(principal.getName() + AGREEMENT)) {
      keys.put(0L, file.getValue(principal.getName() + AGREEMENT, KEY_BYTES));
    }
    members.getEntry(principal).keys().forEach(key -> keys.put(key.version(), key.agreementKey()));
    return keys;
  }

  /** Returns null for a principal that is unknown or removed. */
  byte @Nullable [] findAgreementKey(Principal principal) {
    NavigableMap<Long, byte[]> keys = listAgreementKeys(principal);
    return keys.isEmpty() || members.getEntry(principal).isRemoved()
        ? null
        : keys.lastEntry().getValue();
  }

  /** Returns the principals of {@code role} that have, or have had, a key. */
  List<Principal> listPrincipals(Role role) {
    List<Principal> principals = new ArrayList<>();
    for (var next = new Principal(role, 0);
        role != Role.MONITOR && file.hasValue(next.getName() + AGREEMENT);
        next = new Principal(role, next.index() + 1)) {
      principals.add(next);
    }
    members.getEntries().stream()
        .map(MemberEntry::principal)
        .filter(principal -> principal.role() == role && !principals.contains(principal))
        .forEach(principals::add);
    return principals;
  }
}
