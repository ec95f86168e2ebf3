package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Inner objects that extend the JDK's collections. Those with code and data of their own are callbacks, and the others are data. */
public final class JdkSubclassCallbacks {
    private JdkSubclassCallbacks() {}

    static final class Crate {
        String note = "new";
    }

    @Shared
    public static class Dock {
        private final Crate crate = new Crate();
        private Collection<String> kept = List.of();

        public synchronized String list(Collection<String> into) {
            into.add("a");
            into.add("b");
            return into.toString();
        }

        public synchronized int index(Map<String, String> into) {
            into.put("a", "north");
            return into.size();
        }

        public synchronized String offer(Collection<Crate> into) {
            into.add(crate);
            return crate.note;
        }

        public synchronized void keep(Collection<String> listener) {
            kept = listener;
        }

        public synchronized String tell() {
            return list(kept);
        }
    }

    @Shared
    public static class Carrier {
        private final List<String> ids = new ArrayList<>();
        private final Crate own = new Crate();
        private int most = 5;

        @SuppressWarnings("serial")
        final class Sink extends ArrayDeque<String> {
            private final List<String> target;

            Sink(List<String> target) {
                this.target = target;
            }

            @Override
            public boolean add(String id) {
                return target.add(id);
            }
        }

        private Collection<String> forwarder() {
            List<String> mine = ids;
            return new ArrayList<>() {
                @Override
                public boolean add(String id) {
                    return mine.add(id);
                }
            };
        }

        public synchronized String byACapturedList(Dock dock) {
            return dock.list(forwarder()) + ids;
        }

        public synchronized String byAField(Dock dock) {
            return dock.list(new ArrayList<>() {
                        @Override
                        public boolean add(String id) {
                            return ids.add(id);
                        }
                    })
                    + ids;
        }

        public synchronized String byAMemberClass(Dock dock) {
            return dock.list(new Sink(ids)) + ids;
        }

        public synchronized String byAMap(Dock dock) {
            List<String> keys = new ArrayList<>();
            return dock.index(new HashMap<>() {
                        @Override
                        public String put(String key, String value) {
                            keys.add(key);
                            return value;
                        }
                    })
                    + keys.toString();
        }

        public synchronized String byBoth(Dock dock) {
            List<String> mine = ids;
            return dock.list(new ArrayList<>() {
                        @Override
                        public boolean add(String id) {
                            return mine.add(id) && super.add(id);
                        }
                    })
                    + ids;
        }

        boolean sign(Crate crate) {
            crate.note = "signed " + most;
            return true;
        }

        public synchronized String byAMethodOfItsObject(Dock dock) {
            return dock.offer(new ArrayList<>() {
                @Override
                public boolean add(Crate crate) {
                    return sign(crate);
                }
            });
        }

        private Crate first() {
            return own;
        }

        public synchronized String byAGetterOfItsObject(Dock dock) {
            return dock.list(new ArrayList<>() {
                        @Override
                        public boolean add(String id) {
                            first().note = id;
                            return true;
                        }
                    })
                    + own.note;
        }

        public synchronized String byAGenericHelper(Dock dock) {
            return dock.list(new ArrayList<>() {
                        @Override
                        public boolean add(String id) {
                            Optional.of(Carrier.this).map(Carrier::first).orElseThrow().note = id;
                            return true;
                        }
                    })
                    + own.note;
        }

        public synchronized String byACounter(Dock dock) {
            var counter = new ArrayList<String>() {
                int calls;

                @Override
                public boolean add(String id) {
                    return ++calls < most;
                }
            };
            return dock.list(counter) + counter.calls;
        }

        public synchronized void register(Dock dock) {
            dock.keep(forwarder());
        }

        @SuppressWarnings("DoubleBraceInitialization")
        public synchronized String asData(Dock dock) {
            List<String> mine = ids;
            return dock.list(new ArrayList<>() {
                        {
                            addAll(mine);
                        }
                    })
                    + dock.index(new LinkedHashMap<>() {
                        @Override
                        protected boolean removeEldestEntry(Map.Entry<String, String> eldest) {
                            return size() > most;
                        }
                    });
        }
    }

    public static Object capturedList(Run run) {
        return run.get(Carrier.class).byACapturedList(run.fresh(Dock.class, 1));
    }

    public static Object field(Run run) {
        return run.get(Carrier.class).byAField(run.fresh(Dock.class, 1));
    }

    public static Object memberClass(Run run) {
        return run.get(Carrier.class).byAMemberClass(run.fresh(Dock.class, 1));
    }

    public static Object map(Run run) {
        return run.get(Carrier.class).byAMap(run.fresh(Dock.class, 1));
    }

    @Differs({"RefusedError", "cannot reach the original"})
    public static Object ownElementsToo(Run run) {
        return run.get(Carrier.class).byBoth(run.fresh(Dock.class, 1));
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object kept(Run run) {
        Dock dock = run.get(Dock.class);
        if (run.round() == 0) {
            run.get(Carrier.class, 1).register(dock);
        }
        return dock.tell();
    }

    public static Object methodOfItsObject(Run run) {
        return run.get(Carrier.class).byAMethodOfItsObject(run.fresh(Dock.class, 1));
    }

    public static Object getterOfItsObject(Run run) {
        return run.get(Carrier.class).byAGetterOfItsObject(run.fresh(Dock.class, 1));
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object genericHelper(Run run) {
        return run.get(Carrier.class).byAGenericHelper(run.fresh(Dock.class, 1));
    }

    @Differs({"RefusedError", "cannot reach the original"})
    public static Object counter(Run run) {
        return run.get(Carrier.class).byACounter(run.fresh(Dock.class, 1));
    }

    public static Object data(Run run) {
        return run.get(Carrier.class).asData(run.fresh(Dock.class, 1));
    }
}
