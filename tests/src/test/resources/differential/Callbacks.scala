// The shared classes of the differential suite's ScalaCallbacks.
package scalacallbacks

import dev.weft.Shared
import java.util.function.{BiFunction, Supplier}
import scala.collection.mutable.ArrayBuffer
import scala.concurrent.duration.Duration
import scala.concurrent.{Await, ExecutionContext, Future}

class Booking(var note: String = "new") {
  lazy val label = "L" + note
  def check(): Unit = require(label.nonEmpty)
  lazy val remarks = ArrayBuffer[String]()
  private var kept: String = null
  def title: String = { if (kept == null) kept = "T" + note; kept }
  def checkTitle(): Unit = require(title.nonEmpty)
}

@Shared class Dock extends Supplier[String] {
  private val booking = new Booking

  def each(action: Booking => Unit): Unit = synchronized { action(booking) }

  def collect(action: PartialFunction[Booking, Unit]): Unit = synchronized { action.lift(booking) }

  def perform(action: => Unit): Unit = synchronized { action }

  def mark(which: Booking = booking): Unit = synchronized { which.note = "marked" }

  val log = ArrayBuffer[String]()
  private val spares = ArrayBuffer(booking)
  private var drawn = 0

  def markSpare(which: Booking = spares.head): Unit = synchronized { which.note = "marked" }

  def noteOf(which: Booking = { drawn += 1; spares.head }): String = synchronized { which.note + drawn }

  def fill(into: ArrayBuffer[String] = ArrayBuffer()): Int = (into += "filled").size

  def link(to: Booking = booking, note: String): Unit = synchronized { if (to eq booking) to.note = note }

  private var current = new Booking("a")
  private val prices = ArrayBuffer(BigDecimal("1.5"))

  def advance(): Booking = { current = new Booking("b"); current }

  def leg(from: Booking = current, to: Booking = advance()): String = from.note + ">" + to.note

  def curriedLeg(from: Booking = current)(to: Booking): String = from.note + ">" + to.note

  def hashOf(price: BigDecimal = prices.head): Int = price.hashCode

  def labelOf(which: Booking = spares.head): String = which.label

  def spare: Booking = booking

  def withThread(action: Thread => Unit): Unit = action(Thread.currentThread)

  def get: String = synchronized { booking.note }
}

trait Recording {
  val seen = ArrayBuffer[String]()

  def record(dock: Dock): Unit = dock.each(seen += _.note)
}

object Notes {
  def add(carrier: Carrier, note: String): Unit = carrier.seen += note
}

@Shared class Carrier extends Recording with BiFunction[Dock, String, Unit] with Supplier[String] {
  private val own = new Booking
  private[this] val direct = ArrayBuffer[String]()
  private lazy val late = ArrayBuffer[String]()
  private var count = 0

  class Recorder extends (Booking => Unit) {
    def apply(booking: Booking): Unit = seen += booking.note

    def visit(dock: Dock): Unit = dock.each(seen += _.note)
  }

  class Leg(var miles: Int)

  def leg(): Leg = new Leg(1)

  def get: String = synchronized { s"$seen ${own.note} $direct $late $count" }

  def apply(dock: Dock, way: String): Unit = synchronized {
    way match {
      case "list" => dock.each(seen += _.note)
      case "part" => dock.each(booking => own.note = booking.note + "!")
      case "field" => dock.each(direct += _.note)
      case "lazyVal" => dock.each(late += _.note)
      case "byName" => dock.perform { seen += "done" }
      case "bothSides" =>
        var calls = 0
        dock.each { booking => calls += 1; booking.note = "signed"; seen += booking.note }
        count = calls
      case "inATrait" => record(dock)
      case "byAHelper" => dock.each(booking => Notes.add(this, booking.note))
      case "future" => Await.result(Future(seen += "later")(ExecutionContext.global), Duration.Inf)
      case "uncopyableArgument" => dock.withThread(thread => if (thread.isAlive) count += 1)
      case "cases" => dock.collect { case booking if booking.note.nonEmpty => seen += booking.note }
      case "anonymousClass" =>
        dock.each(new (Booking => Unit) { def apply(booking: Booking): Unit = seen += booking.note })
      case "innerClass" => dock.each(new Recorder)
      case "lambdaInAnInnerClass" => new Recorder().visit(dock)
      case "defaultArgument" => dock.mark()
      case "partByAFunction" =>
        val add: Carrier => Unit = _.seen += "added"
        dock.each(_ => add(this))
      case "defaultThatIsWorkedOut" => dock.markSpare()
      case "defaultsThatChangeNoPart" => seen += dock.noteOf() + dock.fill()
      case "namedDefault" =>
        dev.weft.Weft.get(classOf[Dock], dev.weft.Weft.keyOf(dock)).link(note = "linked")
      case "readByAFunction" =>
        val size: Carrier => Int = _.seen.size
        dock.each(_.note = "seen " + size(this))
      case "anothersProperty" => dock.log += "lost"
      case "anothersPropertyIsRead" =>
        dock.log.foreach(seen += _)
        count = dock.log.size + (dock.log.clone() += "own").size
      case "lazyValOfACollectedPart" | "changeToALazyVal" =>
        val collected = ArrayBuffer[Booking]()
        dock.each(collected += _)
        if (way == "changeToALazyVal") collected.head.remarks += "lost" else seen += collected.head.label
      case "defaultBeforeAnEffect" => seen += dock.leg()
      case "defaultBeforeAnArgumentsEffect" => seen += dock.curriedLeg()(dock.advance())
      case "defaultThatIsANumber" => count = dock.hashOf()
      case "lazyValOfADefault" => seen += dock.labelOf()
      case "lazyValOfAProperty" => dock.spare.check()
      case "cachingGetterOfAProperty" => dock.spare.checkTitle()
      case "innerData" =>
        val leg = dev.weft.Weft.get(classOf[Carrier], "another").leg()
        leg.miles += 1
        count = leg.miles
    }
  }
}
