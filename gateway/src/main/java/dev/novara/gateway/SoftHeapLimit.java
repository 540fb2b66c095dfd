package dev.novara.gateway;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/** The heap size at which the collector aims. As a JVM option, it would need a larger maximum. */
final class SoftHeapLimit {
  private static final String OPTION_NAME = "SoftMaxHeapSize";
  private static final long MAX_BYTES = 2L << 30;

  private SoftHeapLimit() {}

  /** Lowers the JVM's default, and keeps a value of the operator. */
  static void applyLimit() {
    var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    VMOption option = diagnostics.getVMOption(OPTION_NAME);
    if (option.getOrigin() == VMOption.Origin.ERGONOMIC
        && Long.parseLong(option.getValue()) > MAX_BYTES) {
      diagnostics.setVMOption(OPTION_NAME, Long.toString(MAX_BYTES));
    }
  }
}
