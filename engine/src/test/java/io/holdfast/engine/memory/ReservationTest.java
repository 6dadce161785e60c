package io.holdfast.engine.memory;

import static io.holdfast.engine.memory.HugePageAllocator.CHUNK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReservationTest {
    @Test
    void sparseWriteTouchesOnlyThePagesAroundIt() {
        List<Runnable> touches = new ArrayList<>();
        Reservation reservation =
                new Reservation(VirtualMemory.reserve(100L * CHUNK_SIZE, CHUNK_SIZE), touches::add, new ArrayDeque<>());
        touches.clear();

        reservation.touchAhead(70L * CHUNK_SIZE, 70L * CHUNK_SIZE + 1024);
        reservation.touchAhead(70L * CHUNK_SIZE + 1024, 70L * CHUNK_SIZE + 2048);

        assertThat(touches).as("the written huge page and two ahead").hasSize(3);
    }
}
