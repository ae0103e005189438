"""An exclusion is honoured or refused, and never passed over. A list of cards holds no formula."""

import csv
import io
import re
from decimal import Decimal
from pathlib import Path

import kestrel
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from kestrel import cli

FORMULAS = ["=SUM(1,1)", "+cmd|' /C calc'!A0", "-2+3", "@SUM(A1)", " =A1", "\t=A1 ", "'=A2", "=x\ncard\n"]
TOKENS = ["-aB3x", "+aB/3x==", "@shop", "-1.5", "-", "a=b", "'quoted'"]
LONG = 4111_1111_1111_1000
ROWS = len(FORMULAS + TOKENS)


@pytest.fixture(scope="module")
def result(tmp_path_factory):
    folder = tmp_path_factory.mktemp("exclusions")
    kept = {
        "card": list(range(ROWS)),
        "code": [f" C{row}".ljust(8, " \xa0"[row % 2]) for row in range(ROWS)],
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
        "#1   \n #2,\n#3",
        "#1\n" * 30 + "#2\nNAME\n#3\n",
        "Frozen cards\nExported,2027-01-08\n\nNAME\n#1\n#2\n#3\n",
        "NAME,paid_by,note\n#1,NAME\n#2,NAME,x\n#3,7NAME\n",
        "why,NAME\nNAME; pin,#1\na,#2\nb,#3\n",
        "#1\nNAME,score\n#2,9\n#3,8\n",
        "\ufeffNAME\r\n#1\r\n#2\ufeffNAME\r\n#3\r\n",
        "\ufeff#1\r\n\ufeff#2\r\n#3\r\n",
        "NAME,score\n#1,9\nscore,NAME\n8,#2\nwhy;NAME;when\nlost;#3;7\n",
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
        "NAME\n#1\n#2    stolen\n",
        'NAME,why\n"#1,stolen"\n',
    ],
)
def test_a_file_whose_cards_are_in_doubt_is_refused(left_out, column, text):
    assert left_out(*of_column(column, text)) is None


@pytest.mark.parametrize("text", ["code,why\nC1 (old),x\n", "why;code\nx;C1 C2\n", "C1 stolen\ncode\nC2\n"])
def test_a_card_with_a_remark_is_refused_wherever_it_stands_unless_it_is_quoted(left_out, text):
    assert left_out("--exclude=code=@frozen", text) is None
    assert 1 not in left_out("--exclude=code=@frozen", re.sub(r"C1[^,\n]*", r'"\g<0>"', text))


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
    with pytest.raises(kestrel.errors.InputError, match="no point has"):
        kestrel.outliers(result, exclude={"long": text})
    for given, count in ([text], ROWS), (str(LONG), ROWS - 1):
        assert len(kestrel.outliers(result, exclude={"long": given})) == count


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


def test_cards_are_known_as_other_programs_write_them(left_out, tmp_path):
    assert left_out("--exclude=long=@frozen", f'{LONG + 1}.0\n\'{LONG + 2}\n="{LONG + 3}"') == {1, 2, 3}
    pq.write_table(pa.table({"code": ["C1", "C2 ", None]}), tmp_path / "list.parquet")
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
