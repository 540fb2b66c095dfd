package dev.novara.distribution;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.CompositeArchRule;
import dev.novara.cluster.launch.JvmRole;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.novara");

  private static final Pattern MODULE_ROW =
      Pattern.compile("(?m)^\\| `(\\w+)` \\|[^|]*\\|([^|]*)\\|$");

  private static final String[] SERVING_PACKAGES = {
    "dev.novara.protocol..", "dev.novara.book..", "dev.novara.consensus..",
    "dev.novara.client..", "dev.novara.sequencer..", "dev.novara.replica.."
  };

  @Test
  void modulesDependOnlyOnWhatTheTableOfTheArchitecturePageAllows() throws IOException {
    Map<String, Set<String>> table = readModuleTable();
    assertThat(CLASSES.stream().map(ArchitectureTest::getModule).distinct())
        .containsExactlyInAnyOrderElementsOf(table.keySet());
    createModuleRule(table).check(CLASSES);
  }

  @Test
  void eachPackageIsInTheModuleThatItsNameStartsWith() {
    assertThat(CLASSES)
        .allSatisfy(
            type -> assertThat(type.getName()).startsWith("dev.novara." + getModule(type) + "."));
  }

  @Test
  void moduleRuleDetectsAViolation() throws IOException {
    Map<String, Set<String>> table = readModuleTable();
    table.get("sequencer").remove("book");
    assertThat(createModuleRule(table).evaluate(CLASSES).hasViolation()).isTrue();
  }

  @Test
  void auditIsIndependentOfTheBookAndTheServers() {
    Set<String> auditedModules = Set.of("book", "consensus", "sequencer", "replica");
    noClasses()
        .that()
        .resideInAPackage("dev.novara.audit..")
        .should()
        .dependOnClassesThat(
            describe(
                "are in " + auditedModules,
                type ->
                    type.getName().startsWith("dev.novara.")
                        && auditedModules.contains(getModule(type))))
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

  /** Returns each module that has classes, with itself and its transitive dependencies. */
  private static Map<String, Set<String>> readModuleTable() throws IOException {
    String page =
        Files.readString(JvmRole.getInstallationDirectory().resolve("docs/architecture.md"));
    Matcher row = MODULE_ROW.matcher(page.split("## Modules", -1)[1].split("\n## ", -1)[0]);
    Map<String, Set<String>> table = new HashMap<>();
    while (row.find()) {
      Set<String> modules = new HashSet<>(Set.of(row.group(1)));
      table.forEach(
          (module, dependencies) -> {
            if (row.group(2).contains("`" + module + "`")) {
              modules.addAll(dependencies);
            }
          });
      table.put(row.group(1), modules);
    }
    table.keySet().removeAll(Set.of("stress", "distribution"));
    return table;
  }

  private static ArchRule createModuleRule(Map<String, Set<String>> table) {
    return CompositeArchRule.of(
        table.entrySet().stream()
            .map(
                entry ->
                    noClasses()
                        .that(
                            describe(
                                "are in " + entry.getKey(),
                                (JavaClass type) -> getModule(type).equals(entry.getKey())))
                        .should()
                        .dependOnClassesThat(
                            describe(
                                "are not in " + entry.getValue(),
                                type ->
                                    type.getName().startsWith("dev.novara.")
                                        && !entry.getValue().contains(getModule(type)))))
            .toList());
  }

  /** The module is the parent of the {@code target} directory. */
  private static String getModule(JavaClass type) {
    return type.getSource()
        .orElseThrow()
        .getUri()
        .toString()
        .replaceFirst(".*/([^/]+)/target/.*", "$1");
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
