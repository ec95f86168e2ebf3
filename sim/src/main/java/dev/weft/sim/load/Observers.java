package dev.weft.sim.load;

import dev.weft.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Traces each happening, and passes it on to every observer. */
final class Observers implements Observer {
    private final Timeline timeline;
    private final List<Observer> all = new ArrayList<>();

    Observers(Timeline timeline) {
        this.timeline = timeline;
    }

    void add(Observer observer) {
        all.add(observer);
    }

    @Override
    public void probing(Plan plan) {
        all.forEach(observer -> observer.probing(plan));
    }

    @Override
    public void calling(Step step, Place place) {
        timeline.trace(() -> step + " is called");
        all.forEach(observer -> observer.calling(step, place));
    }

    @Override
    public void began(Step step, Place place) {
        timeline.trace(() -> step + " begins");
        all.forEach(observer -> observer.began(step, place));
    }

    @Override
    public void packed(Step step, Place place) {
        timeline.trace(() -> step + " is packed");
        all.forEach(observer -> observer.packed(step, place));
    }

    @Override
    public void moved(Step step, Place place) {
        timeline.trace(() -> step + " has moved");
        all.forEach(observer -> observer.moved(step, place));
    }

    @Override
    public void finished(Step step, Place place) {
        timeline.trace(() -> step + " is left");
        all.forEach(observer -> observer.finished(step, place));
    }

    @Override
    public void returned(Step step, Place place) {
        all.forEach(observer -> observer.returned(step, place));
    }

    @Override
    public void entered(Step hold, Place place) {
        timeline.trace(() -> hold + " has the monitor");
        all.forEach(observer -> observer.entered(hold, place));
    }

    @Override
    public void leaving(Step hold, Place place) {
        timeline.trace(() -> hold + " releases");
        all.forEach(observer -> observer.leaving(hold, place));
    }

    @Override
    public void running(Step step, Place place) {
        all.forEach(observer -> observer.running(step, place));
    }

    @Override
    public void handling(Step step, Place place) {
        timeline.trace(() -> step + " runs its handler");
        all.forEach(observer -> observer.handling(step, place));
    }

    @Override
    public void read(Step step, Place place, Write value) {
        timeline.trace(() -> step + " reads " + value);
        all.forEach(observer -> observer.read(step, place, value));
    }

    @Override
    public void sparePermit(Step step) {
        timeline.trace(() -> step + " finds a spare permit");
        all.forEach(observer -> observer.sparePermit(step));
    }

    @Override
    public void exposing(Step step, Place place) {
        all.forEach(observer -> observer.exposing(step, place));
    }

    @Override
    public void exposed(Plan plan) {
        timeline.trace(() -> plan + " is seen from outside");
        all.forEach(observer -> observer.exposed(plan));
    }

    @Override
    public void token(Step hold, Place place, long token) {
        timeline.trace(() -> hold + " has token " + token);
        all.forEach(observer -> observer.token(hold, place, token));
    }

    @Override
    public void interrupting(Plan target, Place from) {
        timeline.trace(() -> "interrupts " + target);
        all.forEach(observer -> observer.interrupting(target, from));
    }

    @Override
    public void interrupted(Plan target) {
        all.forEach(observer -> observer.interrupted(target));
    }

    @Override
    public void raised(Plan plan) {
        timeline.trace(() -> plan + " finds its interrupt");
        all.forEach(observer -> observer.raised(plan));
    }

    @Override
    public void notAlive(Plan target) {
        timeline.trace(() -> "is told that " + target + " is not alive");
        all.forEach(observer -> observer.notAlive(target));
    }

    @Override
    public void lastStep(Plan plan) {
        all.forEach(observer -> observer.lastStep(plan));
    }

    @Override
    public void ended(Plan plan, @Nullable Throwable failure) {
        timeline.trace(() -> plan + (failure == null ? " succeeds" : " fails: " + failure.getMessage()));
        all.forEach(observer -> observer.ended(plan, failure));
    }
}
