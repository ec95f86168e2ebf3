// The shared classes of the differential suite's KotlinCallbacks.
package callbacks

import dev.weft.Shared
import java.util.function.BiFunction
import java.util.function.Consumer
import java.util.function.Supplier
import kotlin.concurrent.thread
import kotlin.coroutines.Continuation
import kotlin.coroutines.EmptyCoroutineContext
import kotlin.coroutines.resume
import kotlin.coroutines.startCoroutine
import kotlin.coroutines.suspendCoroutine

class Booking(var note: String = "new") {
    val label by lazy { "L$note" }
}

object User {
    val name: ThreadLocal<String> = ThreadLocal.withInitial { "anonymous" }
}

fun interface Inspector {
    fun see(booking: Booking)
}

interface Gate {
    val current: Booking

    fun open(which: Booking = current) {
        which.note = "open"
    }
}

@Shared
class Dock : Supplier<String>, Gate {
    private val booking = Booking()

    override val current get() = booking

    private fun first() = booking

    @Synchronized fun inspect(inspector: Inspector) = inspector.see(booking)

    @Synchronized fun markByGetter(note: String, which: Booking = current) {
        which.note = note
    }

    @Synchronized fun markByField(times: Long = 2, which: Booking = booking): Booking {
        which.note = "marked $times"
        return which
    }

    @Synchronized fun markAfterAHop(by: Carrier, which: Booking = first()) {
        which.note = by.get()
    }

    @Synchronized fun markBy(which: Booking = current, by: String = User.name.get(), old: String = which.note) {
        which.note = "$by $old"
    }

    @Synchronized fun markAndStream(which: Booking = current): Any {
        which.note = "not undone"
        return log.stream()
    }

    @Synchronized fun perform(action: () -> Unit = { booking.note = "done" }) = action()

    suspend fun later(): Int = suspendCoroutine { next -> thread { Thread.sleep(50); next.resume(4) } }

    suspend fun atOnce(): Int = 4

    suspend fun byWayOf(other: Dock): Int = other.atOnce() + 1

    val log = mutableListOf<String>()

    fun withThread(action: (Thread) -> Unit) = action(Thread.currentThread())

    @Synchronized fun each(action: (Booking) -> Unit) = action(booking)

    @Synchronized fun eachInJava(action: Consumer<Booking>) = action.accept(booking)

    @Synchronized override fun get() = booking.note
}

inline fun Dock.visit(crossinline action: (Booking) -> Unit) = each { action(it) }

fun Carrier.countersign(booking: Booking) = sign(booking)

fun Carrier.remember(booking: Booking) = seen.add(booking.note)

fun Carrier.rememberAll(dock: Dock) = dock.each { seen.add(it.note) }

fun Carrier.countHere(thread: Thread) = listOf(thread).asSequence().filter { it.isAlive && seen.isEmpty() }.count()

fun Carrier.rememberByAClass(dock: Dock) =
    dock.eachInJava(object : Consumer<Booking> {
        override fun accept(booking: Booking) {
            seen.add(booking.note)
        }
    })

fun Carrier.countBeside(dock: Dock) = dock.withThread { check(it.isAlive && parts().size == 1) }

interface Clerk {
    fun file(carrier: Carrier, note: String)
}

object Filing : Clerk {
    override fun file(carrier: Carrier, note: String) {
        carrier.seen.add(note)
    }
}

fun clerk(): Clerk = Filing

interface Recording {
    val seen: MutableList<String>

    fun record(dock: Dock) = dock.each { seen.add(it.note) }
}

@Shared
class Carrier : Recording, BiFunction<Dock, String, Unit>, Supplier<String> {
    override val seen = mutableListOf<String>()
    private var name = "Kestrel"
    private val own = Booking()

    @Synchronized fun sign(booking: Booking) {
        booking.note = name
    }

    private fun signPrivately(booking: Booking) = sign(booking)

    @Synchronized fun stamp(booking: Booking, remark: String = "!") {
        booking.note = name + remark
    }

    fun parts() = listOf(own)

    fun part(index: Int = 0) = listOf(own)[index]

    @Synchronized override fun get() = name + own.note + seen

    fun note(booking: Booking, into: MutableList<String> = seen) {
        into.add(booking.note)
    }

    inner class Visitor {
        private fun notes() = seen

        fun visit(dock: Dock) = dock.each { notes().add(it.note) }
    }

    private fun besideAnother(dock: Dock, other: Carrier) = dock.each { other.get().let { part(0).note = it } }

    @Synchronized override fun apply(dock: Dock, way: String) {
        when (way) {
            "reference" -> dock.each(this::sign)
            "privateReference" -> dock.each(::signPrivately)
            "referenceWithADefault" -> dock.each(this::stamp)
            "referenceForJava" -> dock.eachInJava(this::stamp)
            "defaultArgument" -> dock.each { stamp(it) }
            "inlinedCode" -> dock.each { runCatching { sign(it) }.getOrThrow() }
            "extension" -> dock.each { countersign(it) }
            "madeInInlinedCode" -> run { dock.each { sign(it) } }
            "inlinedIntoAnotherLambda" -> {
                var count = 0
                dock.visit {
                    stamp(it)
                    count++
                }
                name += count
            }
            "anonymousObject" ->
                dock.eachInJava(object : Consumer<Booking> {
                    override fun accept(booking: Booking) = signPrivately(booking)
                })
            "partByADefaultArgument" -> dock.each { part().note = "paid" }
            "partByInlinedCode" -> dock.each { run { part(0) }.note = "paid" }
            "partMadeInInlinedCode" -> run { dock.each { part(0).note = "paid" } }
            "partBesideAnotherCarrier" -> {
                name = "Osprey"
                besideAnother(dock, dev.weft.Weft.get(Carrier::class.java, "another"))
            }
            "referenceForAFunInterface" -> dock.inspect(::sign)
            "referenceWithADefaultForAFunInterface" -> dock.inspect(this::stamp)
            "referenceToALocalFunction" -> {
                var count = 0
                fun countAndSign(booking: Booking) {
                    count++
                    sign(booking)
                }
                dock.each(::countAndSign)
                dock.inspect(::countAndSign)
                name += count
            }
            "defaultFromAGetter" -> dock.markByGetter("marked")
            "defaultFromAField" -> name = dock.markByField().note
            "defaultFromAMethod" -> dock.markAfterAHop(this)
            "defaultInAnInterface" -> dock.open()
            "defaultThatIsALambda" -> dock.perform()
            "lambdaInAnInterface" -> record(dock)
            "lambdaInACoroutine" ->
                suspend { dock.each { seen.add(it.note) } }
                    .startCoroutine(Continuation(EmptyCoroutineContext) { it.getOrThrow() })
            "lambdaInAnInnerClass" -> Visitor().visit(dock)
            "referenceWhoseDefaultIsAPart" -> dock.each(::note)
            "partByAnExtension" -> dock.each { remember(it) }
            "partOfEitherObject" ->
                dock.each { (if (it.note == "new") this else dev.weft.Weft.get(Carrier::class.java, "another")).seen.add("if") }
            "partByASafeCall" -> dock.each { booking -> takeIf { booking.note == "new" }?.seen?.add("safe") }
            "lambdaInAnExtension" -> rememberAll(dock)
            "lambdaInAnotherObjectsExtension" ->
                name += dev.weft.Weft.get(Carrier::class.java, "another").countHere(Thread.currentThread())
            "partByAnInterface" -> dock.each { clerk().file(this, it.note) }
            "partInASequence" -> dock.each { sequenceOf(this).flatMap(Carrier::parts).first().note = "paid" }
            "partOfAnObjectInASequence" -> dock.each { for (one in sequenceOf(this)) one.seen.add("lost") }
            "classInAnExtension" -> rememberByAClass(dock)
            "anothersProperty" -> dock.log += "lost"
            "helperReadsBesideAThread" -> dock.withThread { check(countHere(it) == 1) }
            "suspendingFunctionThatReturns" ->
                suspend { dock.byWayOf(dev.weft.Weft.get(Dock::class.java, "another")) }
                    .startCoroutine(Continuation(EmptyCoroutineContext) { check(it.getOrThrow() == 5) })
            "lazyValueOfACollectedPart" -> {
                val collected = mutableListOf<Booking>()
                dock.each { collected.add(it) }
                name = collected.first().label
            }
            "writerInAnExtension" -> countBeside(dock)
            else -> error(way)
        }
    }
}

class Caller : java.util.function.Function<Dock, Int> {
    override fun apply(dock: Dock): Int {
        val box = IntArray(1)
        suspend { dock.later() }.startCoroutine(Continuation(EmptyCoroutineContext) { box[0] = it.getOrThrow() })
        val end = System.nanoTime() + 3_000_000_000
        while (box[0] == 0 && System.nanoTime() < end) Thread.sleep(10)
        return box[0]
    }
}

@Shared
class Ledger {
    private val booking = Booking()

    @dev.weft.Atomic @Synchronized fun mark(which: Booking = booking): String {
        which.note = "marked"
        return booking.note
    }
}

class Defaulter : BiFunction<Dock, String, String> {
    override fun apply(dock: Dock, way: String): String {
        when (way) {
            "atomic" ->
                return runCatching { dev.weft.Weft.get(Ledger::class.java, dev.weft.Weft.keyOf(dock)).mark() }
                    .getOrDefault("refused")
            "refused" -> runCatching { dock.markAndStream() }
            "threadLocal" -> {
                User.name.set("alice")
                dock.markBy()
                dock.markBy(old = dock.get() + "!")
                User.name.remove()
            }
        }
        return dock.get()
    }
}

@Shared
class Desk : Supplier<String> {
    private val log = mutableListOf<String>()
    private var taken = 0

    fun lanesOf(user: String) = listOf("$user's")

    fun logOf(user: String) = log

    fun take() = listOf(++taken)

    fun taken() = taken

    @Synchronized fun book(
        into: MutableList<String> = log,
        by: String = User.name.get(),
        place: Long = into.size.toLong(),
    ) {
        into += "$by at $place"
    }

    @Synchronized fun bookLanes(lanes: List<String> = lanesOf(User.name.get())) {
        log += lanes
    }

    @Synchronized fun bookInto(into: MutableList<String> = logOf(User.name.get())) {
        into += "lost"
    }

    @Synchronized fun peek(at: List<String> = logOf(User.name.get())) {
        log += "saw ${at.size}"
    }

    @Synchronized fun count(first: List<Int> = take(), then: Int = taken()) {
        log += "$first $then"
    }

    @Synchronized fun countBy(first: List<Int> = take(), then: String = User.name.get() + taken()) {
        log += "$first $then"
    }

    @Synchronized override fun get() = "$log"
}

/** Leaves arguments out, from a client. */
class Customer : BiFunction<Desk, String, String> {
    override fun apply(desk: Desk, way: String): String {
        User.name.set("alice")
        when (way) {
            "callersDefault" -> {
                desk.book()
                desk.book()
                desk.book(mutableListOf())
                desk.bookLanes()
                desk.peek()
            }
            "defaultsInOrder" -> {
                desk.count()
                desk.countBy()
            }
            "partThatTheCallerChooses" -> desk.bookInto()
            else -> error(way)
        }
        User.name.remove()
        return desk.get()
    }
}
