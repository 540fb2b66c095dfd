package dev.novara.cli.control;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "close",
    description = "Ends the trading day: halts until `resume`, and expires all day orders.")
public final class CloseCommand implements Runnable {
  @Mixin private ControlOptions options = new ControlOptions();

  @Override
  public void run() {
    long step = options.submitControl(ControlStep.create(ControlKind.CLOSE, 0));
    System.out.println("Day orders expired, and trading is halted from step " + step + ".");
  }
}
