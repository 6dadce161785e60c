package io.holdfast.config.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.config.ConfigException;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.PasswordHash;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvFilesTest {
    private static final String HEADER = "symbol,tick_size,lot_size\n";
    private static final PasswordHash HASH = PasswordHash.hashPassword("password", new Random(1));

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "symbol,tick_size,lot_size,halted\nA,0.01,1,\nB,0.5,10,true\n",
                "\uFEFFsymbol,tick_size,lot_size,halted\r\nA,0.01,1,false\r\nB,0.5,10,true",
                "symbol,tick_size,lot_size,halted\rA,0.01,1,false\rB,0.5,10,true\r",
                "SYMBOL,Tick Size,Lot_Size,Halted\nA,0.01,1,False\nB,0.5,10,TRUE\n",
                "\n,,,\nsymbol,tick_size,lot_size,halted\n\nA,0.01,1\n  \n,,,\nB,0.5,10,true\n\n",
                " symbol , tick_size ,lot_size,halted\n A , 0.01 , 1 , \n\"B\", \"0.5\" ,10, true \n",
                "halted,lot_size,symbol,tick_size,,\nfalse,1,A,1E-2,,\ntrue,10,B,.50,,\n"
            })
    void readsEverySavedFormAlike(String text) throws IOException {
        assertThat(InstrumentsFile.readInstruments(writeFile(text)))
                .containsExactly(
                        new InstrumentDefinition("A", 1_000_000, 1),
                        new InstrumentDefinition("B", 50_000_000, 10).withHalted(true));
    }

    static Stream<Arguments> listInvalidFiles() {
        return Stream.of(
                Arguments.of("", ":1: is empty"),
                Arguments.of("\nsymbol,tick_size,lot_sise\n", ":2: unknown column 'lot_sise'"),
                Arguments.of("symbol,tick_size\n", ":1: the header lacks the column lot_size"),
                Arguments.of("symbol,tick_size,lot_size,Symbol\n", ":1: column symbol appears twice"),
                Arguments.of("symbol;tick_size;lot_size\n", ":1: columns must be separated by commas"),
                Arguments.of(HEADER + "A,1,1\r\n\r\nA,1,1\r\n", ":4: symbol 'A' is already on line 2"),
                Arguments.of(HEADER + "A,0,01,1\n", ":2: column 4 has a value but no header"),
                Arguments.of(HEADER + "A,1\n", ":2: lot_size has no value"),
                Arguments.of(HEADER + "A,1,1\nB,1,1.000", ":3: lot_size is '1.000'"),
                Arguments.of(HEADER + "A,0.000000001,1\n", ":2: tick_size is '0.000000001'"),
                Arguments.of(HEADER + "A,1E999999999,1\n", ":2: tick_size is '1E999999999'"),
                Arguments.of(HEADER + "TOTAL,1,1\nB,2,1\nTotal,3,2\n", ":4: the row 'Total' holds the sum"),
                Arguments.of(HEADER + "A,-1,1\n", ":2: tick_size is '-1'"),
                Arguments.of(HEADER + "A\u0001B,1,1\n", ":2: symbol is 'A?B'"),
                Arguments.of(HEADER + "A,1,1\n\"B,1,1\nC,1,1\n", ":3: invalid CSV"));
    }

    @ParameterizedTest
    @MethodSource("listInvalidFiles")
    void namesFileLineAndCause(String text, String expectedMessage) throws IOException {
        Path file = writeFile(text);
        assertThatThrownBy(() -> InstrumentsFile.readInstruments(file))
                .isInstanceOf(ConfigException.class)
                .hasMessageStartingWith(file + expectedMessage);
    }

    @Test
    void refusesUtf16() throws IOException {
        Path file = Files.writeString(directory.resolve("wide.csv"), HEADER, StandardCharsets.UTF_16);
        assertThatThrownBy(() -> InstrumentsFile.readInstruments(file)).hasMessageContaining("is not UTF-8");
    }

    @Test
    void keepsPasswordOutOfErrorMessage() throws IOException {
        Path file = writeFile("sender_comp_id,target_comp_id,firm,username,password_hash\nS,V,F,U,hunter2\n");
        assertThatThrownBy(() -> SessionsFile.readSessions(file))
                .hasMessageContaining(":2: password_hash is invalid")
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void replacesOneSessionAndAddsItsColumns() {
        Path file = directory.resolve("sessions.csv");
        SessionDefinition plainSession = new SessionDefinition("B", "V", "Firm, \"Inc\"", HASH);
        SessionsFile.writeSessions(file, List.of(new SessionDefinition("A", "V", "F", HASH), plainSession));
        SessionDefinition changedSession = new SessionDefinition(
                "A",
                "V",
                "F",
                "user",
                HASH,
                FixVersion.FIX_5_0_SP2,
                false,
                true,
                true,
                true,
                SelfTradePolicy.CANCEL_RESTING,
                new SessionLimits(1, 2, 3, 4, 5),
                /* statusMessages= */ false);

        SessionsFile.putSession(file, changedSession);

        assertThat(SessionsFile.readSessions(file)).containsExactly(changedSession, plainSession);
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("file.csv"), text);
    }
}
