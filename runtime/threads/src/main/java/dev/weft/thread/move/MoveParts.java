package dev.weft.thread.move;

import dev.weft.thread.api.Application;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.BodyMaker;
import dev.weft.thread.call.Lives;
import dev.weft.thread.edit.ChainEdits;
import dev.weft.thread.fencing.Fencing;
import dev.weft.thread.lifecycle.Origin;
import dev.weft.thread.monitor.Monitors;
import dev.weft.thread.records.RecordSets;
import dev.weft.thread.resident.Loans;
import dev.weft.thread.resident.ResidentObjects;
import dev.weft.thread.state.ThreadSegments;

/** The lower parts of the runtime that this package uses. */
public record MoveParts(
        LocalMember local,
        Application app,
        ThreadSegments segments,
        ResidentObjects residents,
        RecordSets sets,
        Loans loans,
        Monitors monitors,
        Origin origin,
        BodyMaker bodies,
        Fencing fencing,
        ChainEdits edits,
        Lives lives) {}
