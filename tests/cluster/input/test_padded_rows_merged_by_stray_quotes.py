from harness import run_spotps
from test_input_consistency import train_on_text


def test_stray_quotes_do_not_merge_padded_rows(tmp_path):
    model = train_on_text(tmp_path, "label,title,user\n" + "1,x,a\n0,y,b\n" * 100)
    for number in ["1000", "1,000"]:
        for last_line in ['TV 55", a', 'TV 55",a', 'TV, 55", a', 'TV 1,000", a']:
            text = f'title, user\n"Top {number} deals, a\n' + "y, b\n" * 50 + f"{last_line}\nx, a\n"
            result = run_spotps("predict", "--model", model, "--data", "-", input=text, check=False)
            assert "quotes join 52 lines" in result.stderr, (number, last_line)


def test_stray_quotes_that_pair_within_a_line_merge_no_rows(tmp_path):
    model = train_on_text(tmp_path, "label,title,user,site\n" + "1,x,a,s\n0,y,b,t\n" * 100)

    def predict_rows(rows):
        return run_spotps("predict", "--model", model, "--data", "-",
                          input=f"title,user,site\n{rows}\n", check=False)

    for rows in ['x,"red,s\ny,",TV 55"', '",TV 55","\ny,TV 55",TV 55"']:
        assert "quotes join 2 lines" in predict_rows(rows).stderr, rows
    # These lines also have three cells each if quotes are literal, but the row is valid RFC 4180.
    assert len(predict_rows('"Lee, ""Ann""","12 Main St\nSalem, OR",s').stdout.split()) == 1
