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

    @JvmField
    val notes = ArrayList<String>()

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

    inline fun putLater(crossinline what: () -> String) = Runnable { items.add(what()) }.run()

    inline fun putByAnObject(crossinline what: () -> String) = object : Runnable {
        override fun run() {
            check(items.add(what()))
        }
    }.run()

    inline fun putByAReference(what: () -> String) = listOf(what()).forEach(items::add)

    inline fun putByAHelper(what: () -> String) = check(itemsOf(this).add(what()))

    inline fun putByAnExtension(what: () -> String) = check(allItems().add(what()))

    inline fun putInAScope(what: () -> String) = let { check(it.items.add(what())) }

    inline fun putInADefault(into: MutableList<String> = items, what: () -> String) = check(into.add(what()))

    inline fun putInEither(other: Tray?, what: () -> String) = check((other ?: this).items.add(what()))

    inline fun putInAField(what: () -> String) = check(notes.add(what()))

    fun putInAnother(other: Tray) = other.put { "from a tray" }

    fun putInItself() = put { "from itself" }

    override fun toString() = "$items $lanes ${top.note} $count $notes"
}

fun itemsOf(tray: Tray) = tray.items

fun Tray.allItems() = items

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
            "innerLambda" -> tray.putLater { "lost" }
            "innerObject" -> tray.putByAnObject { "lost" }
            "reference" -> tray.putByAReference { "lost" }
            "helper" -> tray.putByAHelper { "lost" }
            "extension" -> tray.putByAnExtension { "lost" }
            "scopeFunction" -> tray.putInAScope { "lost" }
            "defaultOfAnInlineMethod" -> tray.putInADefault { "lost" }
            "eitherObject" -> tray.putInEither(null) { "lost" }
            "field" -> tray.putInAField { "lost" }
            else -> error(way)
        }
        return "$tray"
    }
}
