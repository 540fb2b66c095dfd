<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.novara</groupId>
    <artifactId>novara-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>novara-replica</artifactId>

  <dependencies>
    <dependency>
      <groupId>dev.novara</groupId>
      <artifactId>novara-platform</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.novara</groupId>
      <artifactId>novara-book</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.novara</groupId>
      <artifactId>novara-consensus</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.novara</groupId>
      <artifactId>novara-client</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- The tests run on the simulator's disk. That module depends on this one, so they compile its package. -->
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-testCompile</id>
            <configuration>
              <compileSourceRoots>
                <root>${project.basedir}/src/test/java</root>
                <root>${project.basedir}/../simulator/src/main/java</root>
              </compileSourceRoots>
              <testIncludes>
                <include>dev/novara/replica/**/*.java</include>
                <include>dev/novara/simulator/disk/*.java</include>
              </testIncludes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
