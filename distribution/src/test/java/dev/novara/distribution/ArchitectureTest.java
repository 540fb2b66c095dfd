package dev.novara.distribution;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.novara");

  private static final String[] SERVING_PACKAGES = {
    "dev.novara.protocol..", "dev.novara.book..", "dev.novara.consensus..",
    "dev.novara.client..", "dev.novara.sequencer..", "dev.novara.replica.."
  };

  @Test
  void modulesDependOnlyOnLowerModules() {
    var architecture = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module :
        new String[] {"protocol", "book", "consensus", "client", "sequencer", "replica", "cli"}) {
      architecture = architecture.layer(module).definedBy("dev.novara." + module + "..");
    }
    architecture
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("book")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("consensus")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("client")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("sequencer")
        .mayOnlyAccessLayers("protocol", "book", "consensus")
        .whereLayer("replica")
        .mayOnlyAccessLayers("protocol", "book", "consensus")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .check(CLASSES);
  }

  @Test
  void bookUsesNoClockFileOrSocket() {
    noClasses()
        .that()
        .resideInAPackage("dev.novara.book..")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "java.net..", "java.time..")
        .check(CLASSES);
  }

  @Test
  void consensusUsesOnlyTheClockAndNetworkThatItIsGiven() {
    noClasses()
        .that()
        .resideInAPackage("dev.novara.consensus..")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .dependOnClassesThat()
        .resideInAPackage("java.nio.channels..")
        .orShould()
        .dependOnClassesThat()
        .haveSimpleName("SystemNanoClock")
        .check(CLASSES);
  }

  @Test
  void servingCodeReadsNoWallClock() {
    createWallClockRule(SERVING_PACKAGES).check(CLASSES);
  }

  @Test
  void servingCodeUsesNoCommandLineOrSerializationLibrary() {
    noClasses()
        .that()
        .resideInAnyPackage(SERVING_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("picocli..", "com.fasterxml..", "io.prometheus..")
        .check(CLASSES);
  }

  @Test
  void wallClockRuleDetectsAViolation() {
    JavaClasses classes = new ClassFileImporter().importClasses(WallClockReader.class);
    assertThat(createWallClockRule("dev.novara.distribution").evaluate(classes).hasViolation())
        .isTrue();
  }

  private static ArchRule createWallClockRule(String... packages) {
    return noClasses()
        .that()
        .resideInAnyPackage(packages)
        .should()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now");
  }

  static final class WallClockReader {
    long readMillis() {
      return System.currentTimeMillis();
    }
  }
}
