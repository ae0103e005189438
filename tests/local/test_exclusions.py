"""An exclusion is honoured or refused, and never passed over. A list of cards holds no formula."""

import csv
import io
from decimal import Decimal
from pathlib import Path

import kestrel
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli
from kestrel.core.text import as_cell, from_cell

FORMULAS = ["=SUM(1,1)", "+cmd|' /C calc'!A0", "-2+3", "@SUM(A1)", " =A1", "\t=A1 ", "'=A2", "=x\ncard\n"]
TOKENS = ["-aB3x", "+aB/3x==", "@shop", "-1.5", "-", "a=b", "'quoted'"]
LONG = 4111_1111_1111_1000
ROWS = len(FORMULAS + TOKENS)


@pytest.fixture(scope="module")
def result(tmp_path_factory):
    folder = tmp_path_factory.mktemp("exclusions")
    kept = {
        "card": list(range(ROWS)),
        "code": [f"C{row}" for row in range(ROWS)],
        "long": [str(LONG + row) for row in range(ROWS)],
        "time": pa.array(range(ROWS), pa.time64("ns")),
        "=shop": FORMULAS + TOKENS,
    }
    vectors = list(np.random.default_rng(0).random((ROWS, 3), np.float32))
    pq.write_table(pa.table({"id": range(ROWS), "vector": vectors} | kept), path := folder / "in.parquet")
    assert cli.main(["knn", str(path), str(folder / "out"), "--scores", f"--keep={','.join(kept)}"]) == 0
    return str(folder / "out")


@pytest.fixture
def left_out(result, capsys, tmp_path, monkeypatch):
    """The ids that `outliers` does not list, or None if it refuses."""
    monkeypatch.chdir(tmp_path)

    def run(option, text=""):
        (tmp_path / "frozen").write_bytes(text.encode())
        capsys.readouterr()
        if code := cli.main(["outliers", result, "--top=100", option]):
            assert code == 3
            return None
        return set(range(ROWS)) - {
            int(row["id"]) for row in csv.DictReader(io.StringIO(capsys.readouterr().out))
        }

    return run


def of_column(column, text):
    return f"--exclude={column}=@frozen", text.replace("NAME", column).replace("#", "C" * (column == "code"))


@pytest.mark.parametrize("column", ["card", "code"])
@pytest.mark.parametrize(
    "text",
    [
        "#1\n#2,\n#3",
        '\ufeff"#1"\r\n\r\n#2\r\n;;\r\n#3\r\n',
        "\n,,\nNAME,paid_by,note\n#1,NAME,\n#2,NAME,x\n#3,7NAME,,\n",
        "why,NAME\nNAME; pin,#1\na,#2\nb,#3\n",
        "why|NAME\na,b|#1\n|#2\nb|#3\nnone|\n",
        'note,NAME\n"a\nNAME,note\n",#1\nb,#2\nc,#3\n',
    ],
)
def test_every_card_of_a_file_is_left_out(left_out, column, text):
    assert left_out(*of_column(column, text)) == {1, 2, 3}


@pytest.mark.parametrize("column", ["card", "code"])
@pytest.mark.parametrize(
    "text",
    [
        "#1,stolen\nNAME,why\n#2,lost\n",
        "#1    stolen\n#2    lost\n",
        "NAME why\n#1 lost\n",
        '{"NAME": "#1"}\n{"NAME": "#2"}\n',
        "NAME\n#1NAME\n#2\n",
        "NAME,shop\n#1,a\nwhy,NAME\nlost,#2\n",
        "NAME,why\n#1,lost\n#2;stolen\n",
        "why,NAME\nlost,#1\nNAME,last4\n#2,#7\n",
        "NAME\n#1\n#2    stolen\n",
        'NAME,why\n"#1,stolen"\n',
        "#1\n#2\nNAME\n#3\n",
        "Frozen cards\n\nNAME\n#1\n",
        "#1\nNAME,score\n#2,9\n",
        "NAME,score\n#1,9\nscore,NAME\n8,#2\n",
        "NAME,why\n#1,lost\nUnnamed: 0,NAME\n0,#2\n",
        "why,NAME\nstolen,#1\nFrozen on 30 March, 2\nwhy,NAME\nlost,#3\n",
        "\ufeffNAME\r\n#1\r\n#2\ufeffNAME\r\n#3\r\n",
        "\ufeff#1\r\n\ufeff#2\r\n",
        "'#1',\n'#2',\n",
        "NAME,why\n#1 (old),x\n",
        "why;NAME\nx;#1 #2\n",
        'NAME\n"#1\n#2"\n',
        'NAME,why\n#11,"a\n#1,b"\n',
    ],
)
def test_a_file_whose_cards_are_in_doubt_is_refused(left_out, column, text):
    assert left_out(*of_column(column, text)) is None


def of_cards(folder: Path, cards) -> str:
    vectors = list(np.random.default_rng(0).random((len(cards), 3), np.float32))
    pq.write_table(pa.table({"vector": vectors, "card": cards}), path := folder / "in.parquet")
    assert cli.main(["knn", str(path), str(folder / "out"), "--scores", "--keep=card", "--quiet"]) == 0
    return str(folder / "out")


#: A card, and what some program makes of it.
MISSPELT = [
    ("00004003", "4003"),
    ("4004", "0004004"),
    ("C0007", "C7"),
    ("D1   ", "D1"),
    ("D2\u202f", "D2"),
    ("D3", " D3"),
    ("D4", "'D4'"),
    ("D5", "d5"),
    ("Caf\xe9", "Cafe\u0301"),
    ("4111111111111111", "4111 1111 1111 1111"),
    ("41112222", "4111 2222 lost"),
    ("5111-1111", "51111111"),
    ("12-0045", "12-45"),
    ("3782-822463-10005", "3782-8224-6310-005"),
    ("7.10", "7.1"),
    ("4005", "4005.0"),
    ("4006.0", "4006"),
    ("4007", '="4007"'),
    ("4008", "4.008e3"),
    ("15000000", "1.5e+07"),
    ("4009", "4.009"),
    ("4010", "\uff14\uff10\uff11\uff10"),
    ("D6", "stolen: D6."),
    ("abcd", "abcd stolen"),
    ("E7", "E7-stolen"),
    ("E8", "lost_E8"),
    ("E9", "E9stolen"),
    ("E10", "E10-2026-03-01-a"),
    ("5222222222222227", "5222222222222220"),
    ("6333333333333333337", "6333333333333330000"),
]


def test_a_value_that_only_resembles_a_card_is_refused_with_its_line(tmp_path, capsys):
    out, frozen = of_cards(tmp_path, [card for card, _ in MISSPELT]), tmp_path / "frozen.csv"
    for card, written in MISSPELT:
        for value, code in (written, 3), (card, 0):
            frozen.write_text(f"gone\n{value}\n")
            capsys.readouterr()
            assert cli.main(["outliers", out, "--by=card", f"--exclude=card=@{frozen}"]) == code, value
            said = capsys.readouterr()
            assert ("frozen.csv, line 2" if code else "1 of 2 values matched") in said.err
        assert len(said.out.splitlines()) == len(MISSPELT)
        with pytest.raises(kestrel.errors.InputError, match="would be listed"):
            kestrel.outliers(out, exclude={"card": [written]})
    pq.write_table(pa.table({"card": [4003]}), tmp_path / "frozen.parquet")
    for option in f"--exclude=card=@{tmp_path}/frozen.parquet", "--exclude=card=4003", "--where=card!=4003":
        assert cli.main(["outliers", out, option]) == 3
    assert len(kestrel.outliers(out, where="card != '4003'")) == len(MISSPELT)


@pytest.mark.parametrize("written", ["AB 12 stolen", "card AB 12, lost", "Shell Station (closed)"])
def test_a_remark_beside_a_value_that_has_spaces_is_refused(tmp_path, written):
    out = of_cards(tmp_path, ["AB 12", "CD 34", "Shell Station"])
    with pytest.raises(kestrel.errors.InputError, match="would be listed"):
        kestrel.outliers(out, exclude={"card": ["CD 34", written]})


@pytest.mark.parametrize("written", ["london", "Londn", "Lodnon", "Lundon", "Cafe", "4003", "D1", "AB12"])
def test_a_misspelt_value_to_select_is_refused_by_name(tmp_path, capsys, written):
    out = of_cards(tmp_path, ["London", "Caf\xe9", "00004003", "D1  ", "AB-12", "x"])
    assert cli.main(["outliers", out, "--where=card=x", f"--where=card={written}"]) == 3
    assert f"no point has {written!r} for its card, but some have" in capsys.readouterr().err
    with pytest.raises(kestrel.errors.InputError, match="but some have"):
        kestrel.outliers(out, where={"card": written})
    assert not len(kestrel.outliers(out, where=f"card = '{written}'"))


def test_a_value_that_is_merely_absent_or_outranked_selects_nothing(tmp_path):
    out = of_cards(tmp_path, ["Iran", "4003", "10.1.11.1", "ab", "AB", "Paris"])
    assert not len(kestrel.outliers(out, where={"card": ["Iraq", "4004", "10.11.1.1", "London"]}))
    assert len(kestrel.outliers(out, top=1, where={"card": ["ab", "AB"]})) == 1


def test_a_title_leaves_nothing_out_and_is_refused_if_it_names_a_card(left_out):
    assert left_out("--exclude=code=@frozen", "Frozen cards\nC1\n") == {1}
    assert left_out("--exclude=code=@frozen", "Frozen-since-C3\nC1\n") is None


def test_a_card_is_left_out_without_those_that_resemble_it(tmp_path):
    out = of_cards(tmp_path, ["7", "007", "ab", "AB", "Shell", "Shell Station"])
    listed = kestrel.outliers(out, exclude={"card": ["7", "AB", "Shell Shop"]})
    assert set(listed["card"].to_pylist()) == {"007", "ab", "Shell", "Shell Station"}


def test_the_same_digits_in_other_groups_are_another_value(tmp_path):
    cards = ["10.1.11.1", "123-45", "B2-17", "1-2345", "x", "y"]
    out = of_cards(tmp_path, cards)
    listed = kestrel.outliers(out, exclude={"card": ["10.11.1.1", "12-345", "B21-7", "x"]})
    assert set(listed["card"].to_pylist()) == set(cards) - {"x"}


@pytest.mark.parametrize("written", ["0xa1b2", "A1:B2", "C7"])
def test_bytes_that_are_misspelt_are_refused_too(tmp_path, written):
    out = of_cards(tmp_path, [b"\xa1\xb2", b"C7", b"\x01"])
    with pytest.raises(kestrel.errors.InputError, match="would be listed"):
        kestrel.outliers(out, exclude={"card": [written]})


def test_spaces_do_not_count_around_a_number_and_a_remark_is_refused_with_its_line(left_out, capsys):
    assert left_out("--exclude=card=@frozen", "why, card\na, 1\nb,2 \n") == {1, 2}
    assert left_out("--exclude=card=@frozen", "1\n2\n\n3 stolen\n4\n") is None
    assert "'3 stolen' (frozen, line 4)" in capsys.readouterr().err


@pytest.mark.parametrize("bound", ["1,000", "1e3", "1.000,50", "1 000", "$100", "100."])
def test_text_is_not_ordered_against_a_number_of_any_spelling(left_out, bound):
    assert left_out(f"--where=long > {bound}") is None
    assert left_out("--where=long > 2026-03-01") == set()


@pytest.mark.parametrize("form", [open, str, Path, lambda path: path.read_text().splitlines(True)])
def test_python_takes_no_file_for_its_values(result, tmp_path, form):
    (path := tmp_path / "frozen").write_text(f"{LONG}\n{LONG + 1}")
    given = form(path)
    with pytest.raises(kestrel.errors.InputError, match="a file"):
        kestrel.outliers(result, exclude={"long": given})
    getattr(given, "close", bool)()


@pytest.mark.parametrize("separator", ["\n", "\r\n", ",", ", ", " "])
def test_python_takes_no_text_of_several_values_for_one(result, separator):
    text = f"{LONG}{separator}{LONG + 1}{separator}"
    for given in text, [str(LONG + 2), text]:
        with pytest.raises(kestrel.errors.InputError, match="no point has"):
            kestrel.outliers(result, exclude={"long": given})
    assert len(kestrel.outliers(result, exclude={"long": str(LONG)})) == ROWS - 1


@pytest.mark.parametrize(
    "option",
    [
        "--exclude=code=frozen",
        "--exclude=code=absent.csv",
        "--exclude=code=C1,C2",
        "--exclude=code=C1, C2",
        "--exclude=code=C1\nC2",
        "--where=code!=@frozen",
        f"--where=long!='{LONG}'",
        f"--where=long!= {LONG}",
        f"--where=long=={LONG}",
        "--where=code != C1 AND id != 4",
        "--where=code!=C1 and amount>4",
    ],
)
def test_an_option_that_would_leave_nothing_out_is_refused(left_out, option):
    assert left_out(option, "C1\n") is None


def test_cards_may_come_in_parquet_alone_or_in_quotes(left_out, tmp_path):
    pq.write_table(pa.table({"code": ["C1", "C2", None]}), tmp_path / "list.parquet")
    assert left_out("--exclude=code=@list.parquet") == {1, 2}
    assert left_out("--exclude=code=C1") == {1}
    assert left_out("--exclude=code=@frozen", 'code\n"SHOP  4411"\nC1') == {1}


def test_values_from_python_are_honoured_or_refused(result):
    def left_out(**ranking):
        return set(range(ROWS)) - set(kestrel.outliers(result, **ranking)["id"].to_pylist())

    assert left_out(exclude={"long": pd.Series([LONG + 1, None, LONG + 2])}) == {1, 2}
    assert left_out(exclude={"time": pa.array([3], pa.time64("ns"))}) == {3}
    assert left_out(where={"card": iter([1, 2])}, new_since=result) == set(range(ROWS))
    assert len(kestrel.explain(result, {"card": iter([1])}))
    for values in pd.DataFrame({"long": [str(LONG)]}), np.float32([LONG]), [1e3 * LONG], f"@{__file__}":
        with pytest.raises(kestrel.errors.InputError):
            left_out(exclude={"long": values})


def test_text_stays_text_in_a_spreadsheet(result, left_out, tmp_path):
    assert cli.main(["outliers", result, "--top=100", "--output=listed.csv"]) == 0
    with open(tmp_path / "listed.csv", newline="") as file:
        cells = [row["'=shop"] for row in sorted(csv.DictReader(file), key=lambda row: int(row["id"]))]
    assert cells == [f"'{each}" for each in FORMULAS] + TOKENS
    for row, cell in enumerate(cells):
        assert left_out(f"--where==shop!={cell}") == {row}


def test_no_formula_follows_a_semicolon(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    shops = {"x;=1+1": "x;'=1+1", "x;'=1;@A(1)": "x;''=1;'@A(1)", "a;b": "a;b", "1;-2": "1;-2"}
    pq.write_table(pa.table({"vector": list(np.eye(4, dtype="f4")), "shop": list(shops)}), "in.parquet")
    assert cli.main(["knn", "in.parquet", "out", "--scores", "--keep=shop"]) == 0
    assert cli.main(["outliers", "./out", "--output=all.csv"]) == 0
    assert set(pd.read_csv("all.csv")["shop"]) == set(shops.values())
    assert cli.main(["outliers", "./out", "--exclude=shop=@all.csv", "--output=rest.csv"]) == 0
    assert pd.read_csv("rest.csv").empty


@pytest.mark.parametrize("values", [["3e48", "1e12"], [1e16, 2.5e20]], ids=["codes", "floats"])
def test_a_list_of_values_that_only_look_rounded_is_taken_back(tmp_path, monkeypatch, values):
    monkeypatch.chdir(tmp_path)
    pq.write_table(pa.table({"vector": list(np.eye(2, dtype="f4")), "till": values}), "in.parquet")
    assert cli.main(["knn", "in.parquet", "out", "--scores", "--keep=till"]) == 0
    assert cli.main(["outliers", "./out", "--output=all.csv"]) == 0
    assert cli.main(["outliers", "./out", "--exclude=till=@all.csv", "--output=rest.csv"]) == 0
    assert pd.read_csv("rest.csv").empty
    (tmp_path / "rounded.csv").write_text("till\n4.11111E+15\n")
    assert cli.main(["outliers", "./out", "--exclude=till=@rounded.csv"]) == 3


@pytest.mark.parametrize("card", ["1.0", "1.00", "1.0000"])
def test_a_card_that_was_listed_as_a_decimal_is_left_out_among_integers(left_out, card):
    assert left_out("--exclude=card=@frozen", f"{card}\n") == {1}


@pytest.mark.parametrize("card", ["1.000", "1.50"])
def test_but_not_one_that_may_have_a_mark_for_thousands_or_is_no_integer(left_out, card):
    assert left_out("--exclude=card=@frozen", f"{card}\n") is None


def test_the_fractions_of_an_earlier_result_are_no_integers_cards(result):
    listed = kestrel.outliers(result, exclude={"card": [Decimal("1.00"), Decimal("2.50")]})
    assert set(range(ROWS)) - set(listed["card"].to_pylist()) == {1}


@pytest.mark.parametrize("kind", [pa.int64(), pa.decimal128(20, 0), pa.string()], ids=str)
def test_a_card_whose_last_digit_became_zero_is_refused_unless_cards_are_consecutive(tmp_path, kind):
    out = of_cards(tmp_path, pa.array([LONG + 7, LONG + 21, LONG + 22, LONG + 30]).cast(kind))
    with pytest.raises(kestrel.errors.InputError, match=f"'{LONG + 7}' would be listed"):
        kestrel.outliers(out, exclude={"card": [str(LONG)]})
    assert len(kestrel.outliers(out, exclude={"card": [str(LONG + each) for each in (20, 30, 40)]})) == 3


@pytest.mark.parametrize("name", ["ACME\0\0", "Card", "1E+15", "a\n=1+1", 'a;"=1+1'])
def test_a_list_that_kestrel_wrote_is_taken_back_whatever_its_names(tmp_path, name):
    out, listed = of_cards(tmp_path, [name, "Corner Shop"]), tmp_path / "all.csv"
    assert cli.main(["outliers", out, "--by=card", f"--output={listed}"]) == 0
    assert cli.main(["outliers", out, f"--exclude=card=@{listed}", f"--output={tmp_path}/rest.csv"]) == 0
    assert pd.read_csv(tmp_path / "rest.csv").empty


@pytest.mark.parametrize("kind", [pa.string_view(), pa.binary_view(), pa.dictionary(pa.int8(), pa.string())])
def test_a_null_in_a_list_of_parquet_is_passed_over(left_out, tmp_path, kind):
    pq.write_table(pa.table({"code": pa.array(["C1", None], kind)}), tmp_path / "frozen.parquet")
    assert left_out("--exclude=code=@frozen.parquet") == {1}


def test_no_text_begins_a_formula_in_any_cell_that_a_spreadsheet_makes_of_it():
    random = np.random.default_rng(0)
    for _ in range(3000):
        text = "".join(random.choice([*";\n\r\"' a", "=A(1)"], random.integers(7)))
        cell = as_cell(text)
        assert from_cell(cell) == text
        line = '1,"' + cell.replace('"', '""') + '"'
        rows = csv.reader(io.StringIO(line, newline=""), delimiter=";")
        assert not any(each.lstrip(' "').startswith("=") for row in rows for each in row), text


def test_new_since_ranks_the_earlier_result_with_the_same_exclusions(result):
    ids = kestrel.outliers(result)["id"].to_pylist()
    listed = kestrel.outliers(result, 3, exclude={"card": iter(ids[:2])}, new_since=result)
    assert listed["id"].to_pylist() == ids[5:8]
    after_freezing_its_list = kestrel.outliers(result, 3, exclude={"card": ids[:3]}, new_since=result)
    assert after_freezing_its_list["id"].to_pylist() == ids[3:6]
