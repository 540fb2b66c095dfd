<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.novara</groupId>
    <artifactId>novara-parent</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>novara-sequencer</artifactId>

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
      <artifactId>novara-protocol</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <compilerArgs combine.children="append">
            <arg>--add-modules=jdk.incubator.vector</arg>
            <arg>-Xlint:-incubating</arg>
          </compilerArgs>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
