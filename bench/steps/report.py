#!/usr/bin/env python3
"""Counts the instructions in a trace of step.c. Usage: report.py FOLDER

It prints the median of each kind of piece of work, and the mean by layer. FOLDER/trees gets each kind's tree of calls.
A method that was inlined counts as its caller. The JDK's code and native code count for the layer that called them."""
import array, bisect, collections, functools, pathlib, re, statistics, sys

# A piece lasts from a call of one of these methods until that returns, or its thread parks.
PIECES = [(r'\.Visits\.run(Job)?$|PassingHeads\.run$|Trials\.run$', 'job'), (r'Arrivals\.called$', 'a call arrives'), (r'Arrivals\.returned$', 'a return arrives')]
# A job is named for the application's class that it runs first, and for each of these that it runs.
TRAITS = [(r'PassingHeads\.run|Trials\.run', 'brief'), (r'IncomingCalls\.receive', 'listed'), (r'Visits\.rewind|Trials\.run', 'goes on'),
          (r'(BodyMaker|Bodies)\.(make|load|reload|maybeLoadAhead)', 'loads'), (r'ShardWriter|Saves\.Write', 'writes')]
# The first that fits a method is its layer.
LAYERS = [
    ('store', r'store\.'),
    ('replic', r'replication\.'),
    ('sets', r'thread\.(records|causality)\.'),
    ('links', r'link\.|net\.|io\.netty\.|member\.'),
    ('loop', r'loop\.'),
    ('limits', r'thread\.(deadline|interrupt|metrics|head|lifecycle|fencing)\.|latency\.'),
    ('codecs', r'values\.'),
    ('heads', r'thread\.message\.'),
    ('cells', r'thread\.(resident|save|monitor|change|state\.(Resident|Snapshots|Monitor|Idle)|call\.(Entries|Body))'),
    ('hooks', r'objects\.'),
    ('app', r'kestrel\.'),
    ('calls', r'thread\.|placement\.'),
]
LONGEST_INSTRUCTION = 15
LEAST_IN_A_TREE = 25
# A piece of more than this many times the median has met something rare, such as a class to link. Only the last row counts it.
UNUSUAL = 1.25

folder = pathlib.Path(sys.argv[1])
blobs = sorted((int(start, 16), int(size, 16), re.sub(r'^\S+ (?=\S+\()|\(.*|dev\.weft\.|[/+]0x[0-9a-f]+', '', name.strip()))
               for start, size, name in (line.split(' ', 2) for line in open(folder / 'map')))
starts = [blob[0] for blob in blobs]
unoptimised = {int(start, 16) for start in re.findall(r'^\d+ [23] .*\[0x\w+, (0x\w+) -', (folder / 'codelist').read_text(), re.M)}


@functools.cache
def code_at(address):
    """The method's name, and whether the code is yet to be optimised."""
    start, size, name = blobs[bisect.bisect(starts, address) - 1]
    return (name, start in unoptimised or name == 'Interpreter') if start <= address < start + size else ('native', False)


@functools.cache
def first_fit(name):
    return (next((layer for layer, pattern in LAYERS if re.match(pattern, name)), None),
            next((kind for pattern, kind in PIECES if re.search(pattern, name)), None))


class Piece:
    def __init__(self, kind, depth):
        self.kind, self.depth = kind, depth
        self.paths, self.layers, self.lines = collections.Counter(), collections.Counter(), set()

    def name(self):
        methods = list(dict.fromkeys(path[-1] for path in self.paths))
        if any('Safepoint' in method or 'nmethod' in method for method in methods):
            return 'met the collector'
        if self.kind != 'job':
            return self.kind
        app = next((found[1] for method in methods if (found := re.match(r'kestrel\.(Facility|Shipment|Quote)\.', method))), 'a job')
        return ', '.join([app] + [trait for pattern, trait in TRAITS if any(re.search(pattern, method) for method in methods)])


def read_pieces():
    """Follows the stack pointer, since a thread that parks leaves its frames with no return."""
    words = array.array('Q', (folder / 'trace').read_bytes())
    pieces, rest, batches, cold = collections.defaultdict(list), Piece('', 0), 0, 0
    stack, piece, last_address, last_pointer = [], rest, 0, 0
    for address, pointer in zip(words[::2], words[1::2]):
        if not address:
            stack, piece, batches = [], rest, batches + 1
            continue
        name, is_cold = code_at(address)
        cold += is_cold
        while stack and pointer > stack[-1][0]:
            stack.pop()
        if piece is not rest and len(stack) <= piece.depth:
            pieces[piece.name()].append(piece)
            piece = rest
        is_call = pointer == last_pointer - 8 and not 0 < address - last_address <= LONGEST_INSTRUCTION
        if is_call or not stack or stack[-1][1][-1] != name:
            # Without a call, a stub has jumped to its target, or a thread that was parked has come back.
            entry = pointer if is_call or not stack else stack.pop()[0]
            _, path, layer = stack[-1] if stack else (0, (), 'loop')
            own_layer, kind = first_fit(name)
            if kind and piece is rest:
                piece, path = Piece(kind, len(stack)), ()
            stack.append((entry, path + (name,), own_layer or layer))
        _, path, layer = stack[-1]
        piece.paths[path] += 1
        piece.layers[layer] += 1
        piece.lines.add(address >> 6)
        last_address, last_pointer = address, pointer
    return pieces, rest, batches, cold / (len(words) / 2)


def write_tree(name, pieces, count):
    whole, own = collections.Counter(), collections.Counter()
    for piece in pieces:
        own.update(piece.paths)
    for path, steps in own.items():
        for depth in range(len(path)):
            whole[path[:depth + 1]] += steps
    order = {path: number for number, path in enumerate(whole)}
    with open(folder / 'trees' / re.sub(r'\W+', '-', name), 'w') as out:
        print('  with callees, alone', file=out)
        for path in sorted(whole, key=lambda path: [order[path[:depth + 1]] for depth in range(len(path))]):
            if whole[path] >= LEAST_IN_A_TREE * count:
                print(f'{whole[path] / count:7.0f}{own[path] / count:6.0f} {" " * len(path)}{path[-1]}', file=out)


def print_row(name, number, median, pieces, count):
    sums = [sum(piece.layers[layer] for piece in pieces) / count for layer, _ in LAYERS]
    print(f'{name:40}{number:4}{median:>14}' + ''.join(f'{steps:7.0f}' for steps in [sum(sums)] + sums))


pieces, rest, batches, cold_share = read_pieces()
heads = len(pieces['a call arrives']) + len(pieces['a return arrives'])
if not heads:
    sys.exit('the trace has no call; see whether the methods in PIECES still exist')
(folder / 'trees').mkdir(exist_ok=True)
print(f'{"instructions":40}{"n":>4}{"median":>8}{"KB":>6}{"mean":>7}' + ''.join(f'{layer:>7}' for layer, _ in LAYERS))
for name, kind in sorted(pieces.items()):
    if kind:
        steps = statistics.median(piece.layers.total() for piece in kind)
        code = statistics.median(len(piece.lines) for piece in kind) * 64 / 1024
        usual = [piece for piece in kind if piece.layers.total() <= UNUSUAL * steps]
        print_row(name, len(kind), f'{steps:.0f}{code:6.0f}', usual, len(usual))
        write_tree(name, usual, len(usual))
everything = [rest] + [piece for kind in pieces.values() for piece in kind]
print_row('the rest, for each head', heads, '', [rest], heads)
print_row('all, for each head', heads, '', everything, heads)
write_tree('rest', [rest], heads)
write_tree('all', everything, heads)
print(f'{batches} batches. KB is distinct code. {cold_share:.1%} of the steps were in code that was not optimised yet.')
