<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.weft</groupId>
  <artifactId>weft-parent</artifactId>
  <version>0.7.0</version>
  <packaging>pom</packaging>
  <name>Weft</name>
  <description>A Java runtime in which one logical thread spans machines.</description>

  <licenses>
    <license>
      <name>Apache-2.0</name>
      <url>https://www.apache.org/licenses/LICENSE-2.0</url>
    </license>
  </licenses>

  <modules>
    <module>api</module>
    <module>telemetry</module>
    <module>runtime/core</module>
    <module>runtime/cluster</module>
    <module>runtime/storage</module>
    <module>runtime/values</module>
    <module>runtime/threads</module>
    <module>runtime/objects</module>
    <module>runtime/member</module>
    <module>controller</module>
    <module>agent</module>
    <module>local</module>
    <module>console</module>
    <module>check/record</module>
    <module>check/workload</module>
    <module>check/runner</module>
    <module>examples/kestrel</module>
    <module>bench/harness</module>
    <module>bench/kestrel</module>
    <module>bench/operations</module>
    <module>bench/floor</module>
    <module>cli</module>
    <module>sim</module>
    <module>tests</module>
  </modules>

  <properties>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- Builds that run side by side each have a folder of their own. -->
    <target.folder>target</target.folder>
    <!-- Leaves out the tests of every module but `tests`. -->
    <skip.units>${skipTests}</skip.units>
    <test.options>--add-opens java.base/java.lang=ALL-UNNAMED --add-opens java.base/jdk.internal.vm=ALL-UNNAMED --add-opens java.base/java.lang.invoke=ALL-UNNAMED --add-opens java.base/java.util=ALL-UNNAMED --enable-native-access=ALL-UNNAMED -XX:SoftRefLRUPolicyMSPerMB=0 "-Djava.io.tmpdir=${java.io.tmpdir}"</test.options>
    <archunit.version>1.5.1</archunit.version>
    <junit.version>6.1.3</junit.version>
    <netty.version>4.2.21.Final</netty.version>
    <tcnative.version>2.0.85.Final</tcnative.version>
    <opentelemetry.version>1.68.0</opentelemetry.version>
    <slf4j.version>2.0.20</slf4j.version>
    <!-- Off: identity comparison, yielding, byte arrays in messages and ordinals on the wire are routine in a runtime.
         The differential programs do on purpose what it warns of. -->
    <errorprone.args>-Xplugin:ErrorProne -Xep:ArrayRecordComponent:OFF -Xep:ReferenceEquality:OFF -Xep:ThreadPriorityCheck:OFF -Xep:EnumOrdinal:OFF -XepExcludedPaths:.*/differential/programs/.*</errorprone.args>
    <nullaway.args>-Xep:NullAway:ERROR -XepOpt:NullAway:AnnotatedPackages=dev.weft</nullaway.args>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.jspecify</groupId>
      <artifactId>jspecify</artifactId>
      <version>1.0.1</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>${junit.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.27.7</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <directory>${project.basedir}/${target.folder}</directory>
    <plugins>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.3.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.14.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.4.2</version>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.5.4</version>
        <configuration>
          <skipTests>${skip.units}</skipTests>
          <argLine>${test.options}</argLine>
          <systemPropertyVariables>
            <weft.home>${maven.multiModuleProjectDirectory}/cli/target/dist</weft.home>
            <target.folder>${target.folder}</target.folder>
          </systemPropertyVariables>
        </configuration>
      </plugin>
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <version>3.10.4</version>
        <configuration>
          <java>
            <palantirJavaFormat>
              <version>2.103.0</version>
            </palantirJavaFormat>
          </java>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- Systems that Weft is measured against. Nothing in the product depends on them. -->
    <profile>
      <id>peers</id>
      <modules>
        <module>peers/hazelcast</module>
        <module>peers/temporal</module>
      </modules>
    </profile>
    <!-- Error Prone on all code, NullAway on the source alone. -->
    <profile>
      <id>lint</id>
      <properties>
        <!-- Classes from a build without the static checks would count as up to date. -->
        <target.folder>target/lint</target.folder>
      </properties>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <annotationProcessorPaths>
                <path>
                  <groupId>com.google.errorprone</groupId>
                  <artifactId>error_prone_core</artifactId>
                  <version>2.50.0</version>
                </path>
                <path>
                  <groupId>com.uber.nullaway</groupId>
                  <artifactId>nullaway</artifactId>
                  <version>0.14.4</version>
                </path>
              </annotationProcessorPaths>
              <compilerArgs>
                <arg>-XDcompilePolicy=simple</arg>
                <arg>--should-stop=ifError=FLOW</arg>
                <arg>-Werror</arg>
              </compilerArgs>
            </configuration>
            <executions>
              <execution>
                <id>default-compile</id>
                <configuration>
                  <compilerArgs combine.children="append">
                    <arg>${errorprone.args} ${nullaway.args}</arg>
                  </compilerArgs>
                </configuration>
              </execution>
              <execution>
                <id>default-testCompile</id>
                <configuration>
                  <compilerArgs combine.children="append">
                    <arg>${errorprone.args} -Xep:NullAway:OFF</arg>
                  </compilerArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
