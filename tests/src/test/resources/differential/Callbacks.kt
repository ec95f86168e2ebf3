// The shared classes of the differential suite's KotlinCallbacks.
package callbacks

import dev.weft.Shared
import java.util.function.BiFunction
import java.util.function.Consumer
import java.util.function.Supplier

class Booking(var note: String = "new")

@Shared
class Dock : Supplier<String> {
    private val booking = Booking()

    @Synchronized fun each(action: (Booking) -> Unit) = action(booking)

    @Synchronized fun eachInJava(action: Consumer<Booking>) = action.accept(booking)

    @Synchronized override fun get() = booking.note
}

inline fun Dock.visit(crossinline action: (Booking) -> Unit) = each { action(it) }

fun Carrier.countersign(booking: Booking) = sign(booking)

@Shared
class Carrier : BiFunction<Dock, String, Unit>, Supplier<String> {
    private var name = "Kestrel"
    private val own = Booking()

    @Synchronized fun sign(booking: Booking) {
        booking.note = name
    }

    private fun signPrivately(booking: Booking) = sign(booking)

    @Synchronized fun stamp(booking: Booking, remark: String = "!") {
        booking.note = name + remark
    }

    fun part(index: Int = 0) = listOf(own)[index]

    @Synchronized override fun get() = name + own.note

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
            else -> error(way)
        }
    }
}
