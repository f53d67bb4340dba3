package io.edgetopk.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.CompositeArchRule;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
    /** A module may depend on those after it. */
    private static final List<String> MODULES = List.of(
            "benchmarks",
            "cli",
            "simulator",
            "workload",
            "site",
            "coordinator",
            "client",
            "records",
            "files",
            "transport",
            "importer",
            "protocol");

    private static final Set<String> NONDETERMINISTIC_METHODS =
            Set.of("currentTimeMillis", "nanoTime", "now", "random", "getenv", "parallel", "parallelStream");

    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.edgetopk");

    @Test
    void modulesDependOnlyOnLaterModules() {
        for (int index = 1; index < MODULES.size(); index++) {
            checkNoDependency(MODULES.get(index), MODULES.subList(0, index));
        }
    }

    @Test
    void everyClassBelongsToAModule() {
        assertThat(PRODUCT)
                .isNotEmpty()
                .allSatisfy(type ->
                        assertThat(type.getPackageName().split("\\.", -1)[2]).isIn(MODULES));
    }

    @Test
    void siteDoesNotDependOnCoordinator() {
        checkNoDependency("site", List.of("coordinator"));
    }

    @Test
    void frozenReaderSharesNoCodeWithTheLiveProtocol() {
        checkNoDependency("importer.v4", List.of("protocol"));
    }

    @Test
    void oracleSharesNoLogicWithTheProduct() {
        checkNoDependency("workload", List.of("site", "coordinator", "protocol"));
    }

    /** {@code transport} precedes the module of {@code Directories}. */
    @Test
    void directoriesAreCreatedByTheMethodThatAcceptsLinksOnEveryJdk() {
        noClasses()
                .that()
                .resideOutsideOfPackage(toPackagePattern("transport"))
                .and()
                .doNotHaveSimpleName("Directories")
                .should()
                .callMethod(Files.class, "createDirectories", Path.class, FileAttribute[].class)
                .check(PRODUCT);
    }

    /** Both ends of a link, and all replicas, compute these values. {@link Math#cbrt} differs between JDK 17 and 25. */
    @Test
    void sharedValuesDoNotDependOnTheJdkOrTheCpu() {
        String platformDependent =
                "java\\.(lang\\.Math\\.(a?(sin|cos|tan)h?|atan2|cbrt|exp|expm1|hypot|log|log10|log1p|pow)"
                        + "|util\\.stream\\.DoubleStream\\.(sum|average))\\(.*";
        noClasses()
                .that()
                .resideInAnyPackage(
                        "..protocol.certificate..",
                        "..protocol.codec..",
                        "..protocol.message..",
                        "..protocol.coordinator.state..",
                        "..importer..")
                .should()
                .accessTargetWhere(describe(
                        "the last bit of the result is unspecified",
                        access -> access.getTarget().getFullName().matches(platformDependent)))
                .check(PRODUCT);
    }

    @Test
    void protocolHasNoIoClocksOrThreads() {
        createPurityRule("io.edgetopk.protocol..").check(PRODUCT);
    }

    @ParameterizedTest
    @ValueSource(classes = {UsesFile.class, UsesClock.class, UsesThread.class, UsesUnseededRandom.class})
    void purityRuleRejectsImpureClass(Class<?> impureClass) {
        JavaClasses classes = new ClassFileImporter().importClasses(impureClass);

        assertThatThrownBy(() -> createPurityRule("io.edgetopk.cli..").check(classes))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(impureClass.getSimpleName());
    }

    private static void checkNoDependency(String module, List<String> forbiddenModules) {
        noClasses()
                .that()
                .resideInAPackage(toPackagePattern(module))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(forbiddenModules.stream()
                        .map(ArchitectureTest::toPackagePattern)
                        .toArray(String[]::new))
                .allowEmptyShould(true) // The runnable jar leaves out the modules that only tests and benchmarks use.
                .check(PRODUCT);
    }

    private static ArchRule createPurityRule(String packagePattern) {
        String impureTypes = "java\\.(io\\.(File|RandomAccessFile|Console).*|net\\..*|nio\\.(file|channels)\\..*"
                + "|util\\.concurrent\\..*|util\\.Timer.*|lang\\.(Thread|Process|Runtime$).*"
                + "|time\\.Clock|security\\.SecureRandom)|(io\\.netty|org\\.slf4j|org\\.apache\\.ratis)\\..*";
        return CompositeArchRule.of(noClasses()
                        .that()
                        .resideInAPackage(packagePattern)
                        .should()
                        .dependOnClassesThat()
                        .haveNameMatching(impureTypes))
                .and(noClasses()
                        .that()
                        .resideInAPackage(packagePattern)
                        .should()
                        .accessTargetWhere(describe("the result is not deterministic", ArchitectureTest::isImpure)));
    }

    private static boolean isImpure(JavaAccess<?> access) {
        String target = access.getTarget().getFullName();
        return (target.startsWith("java.") && NONDETERMINISTIC_METHODS.contains(access.getName()))
                || target.matches(
                        "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)|java\\.lang\\.System\\.(in|out|err)");
    }

    private static String toPackagePattern(String module) {
        return "io.edgetopk." + module + "..";
    }

    record UsesFile(File file) {}

    record UsesThread(Thread thread) {}

    static final class UsesClock {
        final Instant createdAt = Instant.now();
    }

    static final class UsesUnseededRandom {
        final Random random = new Random();
    }
}
