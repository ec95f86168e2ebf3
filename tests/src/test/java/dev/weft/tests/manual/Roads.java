package dev.weft.tests.manual;

import static dev.weft.tests.manual.Recipes.connect;
import static dev.weft.tests.manual.Recipes.load;

import dev.weft.tests.manual.Recipes.DataSource;
import dev.weft.tests.manual.Recipes.Graph;
import dev.weft.tests.manual.Recipes.Place;
import dev.weft.tests.manual.Recipes.Road;

final class Roads {
    static final Graph<Place, Road> GRAPH = load();
    static final DataSource POOL = connect();
}
