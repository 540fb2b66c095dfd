package dev.novara.cli.control;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "halt",
    description = "Halts trading: orders and replaces are rejected, and cancels work.")
public final class HaltCommand implements Runnable {
  @Mixin private ControlOptions options = new ControlOptions();

  @Override
  public void run() {
    long step = options.submitControl(ControlStep.create(ControlKind.HALT, 0));
    System.out.println("Trading is halted from step " + step + ".");
  }
}
