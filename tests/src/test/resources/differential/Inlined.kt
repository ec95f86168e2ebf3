// The shared classes of the differential suite's KotlinInlining.
package inlined

import dev.weft.Shared
import java.util.function.BiFunction

class Crate(var note: String = "new")

interface Shelf {
    val top: Crate
}

abstract class Rack : Shelf {
    inline fun markTop(note: () -> String) {
        top.note = note()
    }
}

@Shared
open class Tray : Rack() {
    private val lanes = HashMap<String, MutableList<String>>()
    val items = arrayListOf("b", "a")
    override val top = Crate()
    var count = 0

    fun lane(name: String): MutableList<String> = lanes.getOrPut(name) { ArrayList() }

    private fun hidden() = top

    fun fill(into: MutableList<String>) {
        into.add("filled")
    }

    fun putRequired(into: MutableList<String> = lane("main"), what: String = error("say what")) {
        into.add(what)
    }

    fun putAfterTodo(what: String = TODO(), into: MutableList<String> = items) {
        into.add(what)
    }

    fun putOrThrow(into: MutableList<String> = lanes["main"] ?: items, what: String = throw Exception("$count")) {
        into.add(what)
    }

    inline fun put(what: () -> String) {
        items.add(what())
    }

    inline fun putInLane(what: () -> String) {
        val lane = lane("main")
        lane.add(what())
    }

    inline fun eachCrate(action: (Crate) -> Unit) = with(this) { listOf(top).forEach(action) }

    inline fun fillOwn(before: () -> Unit) {
        before()
        fill(items)
    }

    inline fun filled(before: () -> Unit) = ArrayList<String>().also { before(); fill(it) }

    internal inline fun markHidden(note: () -> String) {
        hidden().note = note()
    }

    inline fun countIf(test: (String) -> Boolean) {
        count += items.count(test)
    }

    inline var topNote: String
        get() = top.note
        set(note) {
            top.note = note
        }

    fun putInAnother(other: Tray) = other.put { "from a tray" }

    fun putInItself() = put { "from itself" }

    override fun toString() = "$items $lanes ${top.note} $count"
}

class Loader : BiFunction<Tray, String, String> {
    override fun apply(tray: Tray, way: String): String {
        when (way) {
            "defaultThatThrows" -> {
                tray.putOrThrow(what = "first")
                tray.putRequired(what = "second")
                tray.putAfterTodo("third")
                tray.putOrThrow(what = "fourth")
                return "$tray ${runCatching { tray.putRequired() }.exceptionOrNull()?.message}"
            }
            "readsAndAssignments" -> {
                tray.countIf { it == "a" }
                tray.putInItself()
                return "$tray ${tray.filled {}} ${tray.topNote}"
            }
            "property" -> tray.put { "lost" }
            "variable" -> tray.putInLane { "lost" }
            "lambdasArgument" -> tray.eachCrate { it.note = "lost" }
            "ownArgument" -> tray.fillOwn {}
            "privateMethod" -> tray.markHidden { "lost" }
            "inherited" -> tray.markTop { "lost" }
            "setter" -> tray.topNote = "lost"
            "inAnotherObject" -> dev.weft.Weft.get(Tray::class.java, "helper").putInAnother(tray)
            "statementAroundATry" -> tray.items.add(try { way.substring(1) } catch (e: Exception) { "" })
            "statementWithAnExtension" -> tray.items.sort()
            else -> error(way)
        }
        return "$tray"
    }
}
