// Shared classes of the differential suite's KotlinCallbacks. They are compiled as Kotlin did before 2.2, with no default methods.
package interfaces

import dev.weft.Shared
import java.util.function.BiFunction
import java.util.function.Supplier

interface Bookable {
    val bookings: MutableList<String>

    fun book(plan: String): Int {
        bookings.add(plan)
        return bookings.size
    }

    fun copyFrom(dock: Dock) = dock.each { bookings.add(it) }

    fun count(dock: Dock) {
        var count = 0
        dock.each { count++ }
        bookings.add("$count")
    }
}

@Shared
class Dock : Bookable, Supplier<String> {
    override val bookings = mutableListOf<String>()

    @Synchronized fun each(action: (String) -> Unit) = action("plan")

    @Synchronized override fun get() = "$bookings"
}

@Shared
class Carrier : Bookable, BiFunction<Dock, String, Unit>, Supplier<String> {
    override val bookings = mutableListOf<String>()

    @Synchronized override fun get() = "$bookings"

    @Synchronized override fun apply(dock: Dock, way: String) {
        when (way) {
            "inheritedMethod" -> bookings.add("${dock.book("plan")}")
            "lambdaInAnInterface" -> copyFrom(dock)
            "variableInAnInterface" -> count(dock)
            "classMadeInInlinedCode" -> run { dock.each @JvmSerializableLambda { bookings.add(it) } }
            else -> error(way)
        }
    }
}
