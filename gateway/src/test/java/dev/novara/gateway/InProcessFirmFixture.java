package dev.novara.gateway;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new firm, which the test may replace by another on {@link #directory}. */
public abstract class InProcessFirmFixture {
  @TempDir protected Path directory;
  protected InProcessFirm subject;

  @BeforeEach
  final void openFirm() throws Exception {
    subject = new InProcessFirm(directory, InProcessFirm.INSTRUMENT);
  }

  @AfterEach
  final void closeFirm() throws Exception {
    subject.close();
  }
}
