package dev.novara.cli.status;

import dev.novara.cluster.config.Member;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Caches which members belong to this host, because a name lookup can block for many seconds. */
final class LocalMemberCache {
  private final Supplier<List<Member>> members;
  private final Predicate<Member> isLocal;
  private final Executor executor;
  private final AtomicBoolean isRefreshing = new AtomicBoolean();
  private volatile List<Member> localMembers;

  /** Calls {@code isLocal} for each member. All later calls run on {@code executor}. */
  LocalMemberCache(Supplier<List<Member>> members, Predicate<Member> isLocal, Executor executor) {
    this.members = members;
    this.isLocal = isLocal;
    this.executor = executor;
    localMembers = members.get().stream().filter(isLocal).toList();
  }

  /** Returns the latest result, and starts a refresh unless one is running. */
  List<Member> getLocalMembers() {
    if (isRefreshing.compareAndSet(false, true)) {
      executor.execute(this::refreshMembers);
    }
    return localMembers;
  }

  private void refreshMembers() {
    try {
      localMembers = members.get().stream().filter(isLocal).toList();
    } finally {
      isRefreshing.set(false);
    }
  }
}
