package io.holdfast.systemtests.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds the dependency direction of docs/architecture.md, and keeps node code deterministic. */
@Execution(ExecutionMode.SAME_THREAD)
class ArchitectureTest {
    private static final String ROOT_PACKAGE = "io.holdfast.";

    private static final JavaClasses PRODUCT_CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.holdfast");

    /** The code that also runs in the simulator. */
    private static final String[] NODE_PACKAGES = Stream.of(
                    "admin",
                    "cancel",
                    "consensus",
                    "engine",
                    "fix",
                    "gateway",
                    "marketdata",
                    "matcher",
                    "protocol",
                    "platform.link")
            .map(name -> ROOT_PACKAGE + name + "..")
            .toArray(String[]::new);

    private static final String MACHINE_CLASS_PATTERN = String.join(
            "|",
            "java\\.lang\\.(Thread.*|Runtime|Process.*)",
            "java\\.io\\.(File|RandomAccessFile).*",
            "java\\.nio\\.(file|channels)\\..*",
            "java\\.net\\..*Socket",
            "java\\.time\\.(Clock|InstantSource)",
            "java\\.util\\.(Timer|Date|Random|SplittableRandom|IdentityHashMap|WeakHashMap)",
            "java\\.security\\.SecureRandom",
            "java\\.util\\.concurrent\\.(locks\\..*|Executors|.*Pool.*|ThreadLocalRandom|CompletableFuture)",
            "io\\.holdfast\\.platform\\.(EventLoop|FileDisk|NioNetwork|SystemClock|WorkerThread)");

    private static final String MACHINE_METHOD_PATTERN = String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv)",
            "java\\.lang\\.(Strict)?Math\\.random",
            "java\\.time\\..*\\.(now|systemDefault)",
            "java\\.util\\.UUID\\.randomUUID",
            "java\\.util\\.random\\.RandomGenerator\\.(getDefault|of)",
            "java\\.net\\.InetAddress\\.get(All)?ByName",
            "java\\..*\\.(parallel|parallelStream|sleep)");

    @ParameterizedTest(name = "{0} may use: {1}")
    @CsvSource(
            delimiter = ':',
            value = {
                "protocol: ''",
                "platform: ''",
                "config: platform protocol",
                "admin: platform protocol",
                "cancel: platform protocol",
                "consensus: platform",
                "engine: platform protocol",
                "fix: protocol",
                "gateway: admin cancel config fix platform protocol",
                "marketdata: config fix platform protocol",
                "matcher: admin cancel config consensus engine marketdata platform protocol",
                "loadgen: config fix marketdata platform protocol",
                "control: admin config engine platform protocol",
                "node: admin config consensus control engine fix gateway loadgen marketdata matcher platform protocol",
                "records: config consensus control engine fix platform protocol",
                "testbed: admin config control engine fix gateway loadgen marketdata node platform protocol records"
            })
    void moduleUsesOnlyLowerModules(String module, String allowedModules) {
        checkDependencies(ROOT_PACKAGE, module, allowedModules);
    }

    @Test
    void recoveryGateAndLearnersUseNothingOfRaft() {
        noClasses()
                .that()
                .resideInAnyPackage("..consensus.recovery..", "..consensus.learner..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("..consensus.raft..")
                .check(PRODUCT_CLASSES);
    }

    @ParameterizedTest(name = "{0}.{1} may use: {2}")
    @CsvSource(
            delimiter = ':',
            value = {
                "engine: memory: ''",
                "engine: pipeline: ''",
                "engine: matching: budget memory pipeline version",
                "engine.matching: table: ''",
                "engine.matching: order: table",
                "engine.matching: book: order table",
                "engine.matching: controls: order table",
                "engine.matching: stage: book order table",
                "engine.matching: clordid: order stage table",
                "engine.matching: history: book clordid order stage table",
                "engine.matching: feed: book order table",
                "engine.matching: bulk: book feed order table",
                "engine.matching: report: book controls order table",
                "engine: store: memory pipeline",
                "engine: archive: memory session store version",
                "engine: session: memory store version",
                "gateway: buffer: ''",
                "gateway: metrics: ''",
                "gateway: broker: buffer",
                "gateway: journal: buffer",
                "gateway: cluster: buffer journal metrics",
                "gateway: order: buffer cluster",
                "gateway: cancel: buffer cluster journal",
                "gateway: admission: ''",
                "gateway: session: admission broker buffer cancel cluster journal metrics order",
                "gateway: logon: admission broker buffer cluster journal metrics session",
                "marketdata: wire: sbe",
                "marketdata: port: ''",
                "marketdata: book: sbe wire",
                "marketdata: builder: sbe wire",
                "marketdata: binary: builder port wire",
                "marketdata: fix: book port sbe wire",
                "marketdata: client: sbe wire",
                "matcher: channel: ''",
                "matcher: replica: channel",
                "matcher: log: channel repair replica",
                "matcher: delivery: channel replica",
                "matcher: cancel: replica",
                "matcher: budget: replica",
                "matcher: leader: replica",
                "matcher: archive: replica",
                "matcher: quarantine: replica",
                "matcher: operator: archive channel replica"
            })
    void packageUsesOnlyLowerPackages(String module, String packageName, String allowedPackages) {
        checkDependencies(ROOT_PACKAGE + module + ".", packageName, allowedPackages);
    }

    @Test
    void leadershipPolicyHasNoAccessToTheProtocolsState() {
        noClasses()
                .that()
                .resideInAPackage("..consensus.leadership..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(Stream.of("raft", "recovery", "repair", "snapshot", "storage", "wire")
                        .map(name -> "..consensus." + name + "..")
                        .toArray(String[]::new))
                .check(PRODUCT_CLASSES);
    }

    @Test
    void nodeCodeReachesTheMachineOnlyThroughEnvironment() {
        noClasses()
                .that()
                .resideInAnyPackage(NODE_PACKAGES)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(MACHINE_CLASS_PATTERN)
                .orShould()
                .accessTargetWhere(
                        describe("it is a clock, thread or random source", ArchitectureTest::isMachineAccess))
                .check(PRODUCT_CLASSES);
    }

    /** These methods return false or null after an I/O error. {@code FileStatus} throws instead. */
    @Test
    void noCodeTakesAnIoErrorForAnAbsentFile() {
        String pattern = "java\\.(nio\\.file\\.Files|io\\.File)\\."
                + "(exists|notExists|isFile|isRegularFile|isDirectory|isSymbolicLink|isReadable|listFiles)";
        noClasses()
                .that()
                .resideOutsideOfPackages("..node.fault", "..testbed", "..testbed.bench", "..testbed.chaos")
                .should()
                .accessTargetWhere(describe(
                        "it hides I/O errors",
                        (JavaAccess<?> access) ->
                                (access.getTargetOwner().getName() + "." + access.getName()).matches(pattern)))
                .check(PRODUCT_CLASSES);
    }

    /** Reads the source tree, because a package-info.java without annotations compiles to no class. */
    @Test
    void everyPackageHasPackageInfo() throws IOException {
        List<Path> sourceRoots;
        try (Stream<Path> modules = Files.list(Path.of(".."));
                Stream<Path> benchmarkModules = Files.list(Path.of("../benchmarks"))) {
            sourceRoots = Stream.concat(modules, benchmarkModules)
                    .map(module -> module.resolve("src/main/java"))
                    .filter(Files::isDirectory)
                    .toList();
        }
        assertThat(sourceRoots).isNotEmpty();
        for (Path sourceRoot : sourceRoots) {
            try (Stream<Path> files = Files.walk(sourceRoot)) {
                Set<Path> expectedFiles = files.filter(file -> file.toString().endsWith(".java"))
                        .map(file -> file.resolveSibling("package-info.java"))
                        .collect(toSet());
                assertThat(expectedFiles).allMatch(Files::exists, "exists");
            }
        }
    }

    /** Checks that, of the packages below {@code prefix}, {@code name} uses only itself and {@code allowedNames}. */
    private static void checkDependencies(String prefix, String name, String allowedNames) {
        List<String> allowedPrefixes = Stream.of((name + " " + allowedNames).split(" "))
                .map(allowedName -> prefix + allowedName + ".")
                .toList();
        classes()
                .that()
                .resideInAPackage(prefix + name + "..")
                .should()
                .onlyDependOnClassesThat(describe(
                        "are outside " + prefix + " or in " + allowedPrefixes,
                        (JavaClass target) -> !target.getName().startsWith(prefix)
                                || allowedPrefixes.stream().anyMatch(target.getName()::startsWith)))
                .check(PRODUCT_CLASSES);
    }

    private static boolean isMachineAccess(JavaAccess<?> access) {
        return (access.getTargetOwner().getName() + "." + access.getName()).matches(MACHINE_METHOD_PATTERN);
    }
}
