package dev.novara.cli.control;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "resume", description = "Ends a halt.")
public final class ResumeCommand implements Runnable {
  @Mixin private ControlOptions options = new ControlOptions();

  @Override
  public void run() {
    long step = options.submitControl(ControlStep.create(ControlKind.RESUME, 0));
    System.out.println("Trading is open from step " + step + ".");
  }
}
